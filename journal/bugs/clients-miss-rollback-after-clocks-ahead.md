# Clients missed a rollback that undid a period of wall clocks ahead

**Found by** an independent tester (a model). Case: `clients-miss-rollback-after-clocks-ahead`.

**How it showed.** After sealed snapshots, all nodes rebooted with wall clocks an hour ahead, and then rebooted again or ran `recover`. Clients put rows. All nodes then booted on the snapshots, with correct clocks.
The Go, Python and Node.js clients found no row for their own puts, instead of stopping with `history_collected`. After `recover`, the Go client got `unavailable`. A backup chain did stop.

**Cause.** Each check took a restart whose step was below the floor of the client's mark for the report of a node that had missed a restart. The second reboot had raised that floor by an hour, so the restart on the snapshots was below it too.

**Fix.** In one history, the periods of two restarts never overlap. A client checked that only for the restart of its mark. It now makes the same check for each earlier restart in the topology of that mark.

- A recorded restart lasts until the floor of the next one. So a node stores the list of a reply before its sample, which would otherwise show a gap for a moment.
- The unrecorded restarts can have gaps, so each counts only until its own step. They now survive `recover`, and expose a live node of the former generation that has another history.
- A cursor has no list. A gateway refuses it if one of its own restarts has an earlier floor, and has lasted beyond the cursor's. That holds before the cursor's timestamp can be read.

**Rejected.** Stopping at every restart that the client's list lacks: a lagging node can report one from a gap in the unrecorded restarts.
Comparing the unrecorded restarts of two nodes: after a `recover` from disks of two histories, every new client would stop.
The rule for cursors in a client's check of pongs: a pong has no generation, and a lost node can have heartbeats beyond the floor of the recovery.

**Cost.** A client keeps up to 63 more marks. The Go client decodes them once per heartbeat. No format changes.

**What remains.** If the cluster time was already ahead in the snapshot, the restart on it has no step, and can fit into a gap of the unrecorded restarts. That matters if the rollback undoes a `recover`, or a restart before `finalize`.
The previous release stops at a command that records a restart, so no list before `finalize` is complete. After `recover`, such a cluster reports the same as a lost majority that has restarted without the survivors.
A node that joined after the `recover` has no restart of the former generation. A new Go client that continues a gateway's scan cursor makes only the earlier checks.

**Tests.** `TestGoClientStopsAfterARollbackOfRebootsWithClocksAhead`, the same `...WithoutFinalize`, `TestGoClientStopsAfterARollbackOfARecoveryWithClocksAhead`, `TestCursorExposesARollbackOfRebootsWithClocksAhead`, `TestViewHasTheMissedRestartsBeforeTheSample`, and `TestClientStopsAfterARollbackBelowItsFloor` in `clients`.
The case `clients-continue-without-rollback` looks for false stops. [History IDs](../history-ids.md) have since replaced these rules, and fixed what remained for clients.

## A Go client without a call before the reboots

Found by an independent tester (a model). Case: `rollbackcheck4-rollback-history`. A Go client that had only dialed before the reboots still missed the rollback: its first pong had a later floor than its topology, so it kept no earlier marks.
It now fetches the topology once in that case, also if it has dialed during a boot. A failed fetch is not repeated. `TestGoClientWithoutACallBeforeTheRebootsStopsAfterTheirRollback` and `TestGoClientFromABootStopsAfterItsRollback`.
