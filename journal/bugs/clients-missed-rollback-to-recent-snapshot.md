# Python and Node.js missed a rollback to a snapshot from their last 5 s

**Found by** the model that added their [detection of rollbacks](python-and-nodejs-clients-miss-a-rollback.md). Case: `clients-miss-rollback-to-recent-snapshot`.

**How it showed.** Clients connected, the nodes got sealed snapshots, and the clients put rows. About 1.5 s after the snapshots, all nodes rebooted on them. Python and Node.js found no row for their own puts.

**Cause.** Only the expiration of a heartbeat after the snapshot exposes the rollback, and these clients fetched a topology every 5 s.

**Fix.** After a reply, they fetch three topologies from its node, 500 ms apart, which is the interval of the heartbeats. Each further reply renews that count. The rule that stops a client is unchanged.

**Rejected.** Commit timestamps as the mark: the floor of a restart is the snapshot's highest expiration, up to 3 s after the snapshot, so the commits of those seconds prove nothing.
A reply also names no floor, so a commit after a restart that the client has not seen yet would look like a lost one.

**Cost.** A client that makes calls fetches up to two more topologies per second, whose size grows with the number of nodes. An idle client fetches none more.

**What remains.** No node's time differs from that of the snapshot until its next heartbeat. So these clients can miss a snapshot from the last second before the nodes stop.
The Go client pings only during calls, and once per second if they are all writes. It missed the rollback when its only put followed the snapshots at once, and noticed it when the put followed them by 1.5 s.

**Tests.** `TestClientStopsAfterARollbackToARecentSnapshot` in `clients`. `TestKnownIssueClientMissesARollbackWithoutALaterHeartbeat` shows what remains, for Python and Node.js.
