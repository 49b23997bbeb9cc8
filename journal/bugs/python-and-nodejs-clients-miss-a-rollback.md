# The Python and Node.js clients continued on a rolled-back cluster

**Found by** a model that checked the [arguments for losses without a fix](losses-without-a-fix.md). Case: `python-client-continues-after-rollback`.

**How it showed.** A Python client put a row. All nodes rebooted on sealed snapshots, and the same client's strong get then found no row.

**Cause.** These clients had seen the later time in their topologies, but only the Go client compared it with the [restarts of the cluster time](clock-step-hid-rollback.md).

**Fix.** Both keep the highest expiration of any topology, and check the restarts in every later one. A new connection gets a topology before any call. After a rollback, all calls get `history_collected`, or `outcome_unknown` if an attempt of the write was sent.

**Cost.** One pass over at most 64 restarts per topology.

**What remains.** They can miss a snapshot from [the last second](clients-missed-rollback-to-recent-snapshot.md) before the nodes stop. A node that has no cluster time yet at the connection can answer a call before its next topology.
A topology does not say whether its restart is recorded. So after a rollback to before `finalize` and a second restart, they depend on a node that has seen the first.

**Test.** `TestClientStopsAfterARollback` in `clients`.
