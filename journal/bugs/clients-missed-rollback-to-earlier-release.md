# Python and Node.js missed a rollback if the nodes booted with 27f54bb7

**Found by** an independent tester (a model). Case: `clients-miss-rollback-to-earlier-generation-or-release --release`.

**How it showed.** All nodes rebooted on sealed snapshots from before the upgrade, with the binary of that time. The Go client stopped, and the other two read the old values.

**Cause.** They checked only the lists of restarts, which that release lacks.

**Fix.** Without a list, they stop if the node has the cluster time, and its `age_floor` is between the floor and the expiration of the mark.

**What remains.** If the time has also restarted between the snapshot and the mark, the floor is below the mark's. That release reports neither its step nor its expiration, so the node looks like one that has missed a restart.
`is_outdated` was rejected as the distinction: a node reads it after its floor, so a heartbeat between the two would stop a client without a rollback.

**Tests.** `TestClientStopsAfterARollbackToAnEarlierRelease` in `clients`. [History IDs](../history-ids.md) removed this rule for a short time.
