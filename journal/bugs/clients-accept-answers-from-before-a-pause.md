# Python and Node.js accepted answers from before a pause that no clock shows

Found by an independent tester (a model), as an argument. Case: `sdk-accepts-answer-from-before-hidden-pause`.

**How it showed.** A node was suspended for 10 s with both its clocks, and resumed cut off. It answered 3 s reads with the value from before the pause.

**Cause.** These clients leave the measurement of a staleness to the node, which [cannot notice such a pause](resumed-clock.md#what-cannot-be-detected).

**Fix.** Each client keeps its own lower bound of the cluster time, from the topologies that it fetches anyway and its monotonic clock.
It refuses an answer that is over a second older than its staleness allows, and retries on another node.
The bound falls only after a step, or once a live node has kept a lower time beyond its expiration. So a cluster whose machines have all paused stays readable.

Sending the bound as `session_timestamp` was only argued. A resumed leaseholder would give the final `timestamp_refused` for it, and so would every node after a downtime that the cluster time has not counted.

**Cost.** One comparison per read with a staleness. After a pause of all machines that no clock shows, such reads wait for about 4 s.

**What remains.** Plain HTTP and gRPC, the commands, and a client that first connects after the pause and reaches only that node: they have no time from before it.
Confirming each read with a peer would end the reads of a cut-off region. `TestKnownIssuePauseThatNoClockShowsHidesWrites` shows the node's side.

**Tests.** `test_cluster_clock.py` and `cluster_clock.test.ts`.
