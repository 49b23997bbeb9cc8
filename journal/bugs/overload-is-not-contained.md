# Overload is not contained (partly open)

The fault suite, the benchmarks and the audit found several cases. These have their own files: [floods](flood-refuses-other-clients.md), [bulk writers](bulk-writers-refused.md),
[refused reads](overloaded-reads-time-out.md), [very slow nodes](slow-node-queues-until-timeout.md), [lagging followers](lagging-follower-sustains-overload.md),
[the longest failover](cut-off-seed-delays-join.md), [stalled disks](stall-of-all-disks.md) and [stalled clients](stalled-clients-refuse-others.md).

## A burst of large commits

A node admits as much as its memory holds until it has measured a growing queue. If that is more than it can finish within the timeout, the rest gets `outcome_unknown`.
Three nodes in one process, on five cores, answered 200 simultaneous commits of 10,000 keys with success or `overloaded` within 3.4 s, in four runs. With disks of 2 MB/s, 19 had an unknown outcome in one of two runs.
`TestKnownIssueBurstOfLargeCommitsTimesOut` shows it, on a disk that takes one such commit a second. Several share a sync, which then counts as stalled and abandons them. Lower limits were tried on it:

| Change | Unknown outcomes of 200, by run |
|---|---|
| None | 3, 11, 8 |
| A window of 256 KiB | 40, 40, 41, because throttled writes wait until their timeout |
| Also one commit per entry | 36, 36, 1 |
| Also `overloaded` after one second in the queue | 1, 0, 0, 1, 0, 0 |

The last still lets a sync stall. Its limits would have to apply before the node has measured its disk, so they would [refuse batches](lone-batch-refused.md) that a faster node finishes. None was kept.

## Not reproduced

| Case | Attempt |
|---|---|
| [Other failovers take 4 to 11 s](../fault-tests.md#results) | The simulation, with 3 and 6 nodes, round trips of 146 ms and five seeds each. After a crash, isolation or disk stall of the system leader, and a crash or stall of a leaseholder, every range took a write and a strong read within 3.75 s. The long figures are maxima of hundreds of overlapping faults on real processes |
| [Writes are refused after the bulk load of `dense`](../background-pacing.md#what-is-left) | Three nodes of 1 GiB loaded 3 M keys and then took 6,000 writes a second for a minute. Three of 512 MiB loaded 1 M and then took 12,000. Neither had a refusal, now that the client waits out short ones. The full size needs 32 idle cores |

Both were tried again on real processes at 19891aaa, once each, on a machine with a load average of about 40 on 32 cores:

| Command | Result |
|---|---|
| `benchmarks/faults --duration 5m --seed 7`, with all nine nodes and the load on two cores | It passed. After each of 64 faults, every range was writable within 3.84 s. The longest write took 6.7 s, which was not traced |
| `benchmarks/profile dense --nodes 3 --keys 5000000 --ranges 31000 --memory 4GiB --reads-per-second 150000 --duration 3m --load-only`, on four cores | After the load of 41 s, none of 12,000 writes a second failed |
