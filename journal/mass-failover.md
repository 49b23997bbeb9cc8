# Failover of many ranges

## Problem

`go run ./benchmarks/profile failover` kills one of three nodes with 250,000 ranges, under 5,000 reads and 400 writes a second.
Before this work, every range was writable again after 43 s, and 624 reads and 1,615 writes failed with a timeout of 15 s. The restarted node was not serving after 220 s.
That is one run on a busy machine, with three threads a node, like all figures here except those in [the benchmarks](../docs/benchmarks.md#many-replicas-on-three-nodes).

The elections were only half of the cause. In 15 s after the kill, a survivor's store thread ran for 11 s:

| Work | Time |
|---|---|
| Ranges, each of which built a Raft node on both survivors | 5.6 s |
| Status requests, each of which walked all replicas with a timer | 3.4 s |
| The same walk for each heartbeat | 2.0 s |

On the restarted node, 4.1 of the thread's 5.6 s went into listing the awaited verifiers of all checks, once per interval and once per status request.

Reads 3 s old leave about 1.7 s after the failure is noticed, of which three round trips and one closing interval take up to 0.7 s. For 83,000 leases that is 12 µs a range on each survivor.

## Options

**A takeover message and a log record for a whole copyset** was the first plan, and was not built. Messages and syncs are already shared: one message per peer and one sync per pass carry all ranges.
What remains per range is to load the replica, change its term and lease, and publish a view, and a combined record needs those too. It would save about half of the passes over a replica, by estimate.
But it is a second election protocol, with a new record to replay, and each rule on restart checks, removals and prepared transactions would need a second form.

**Raft's own election without a Raft node** was built (`raftdriver/direct_election.go`). Messages, hard states and logs are those of etcd/raft, so every other rule applies unchanged, and a property test compares the two input by input.
A candidate needs a stable configuration and a log that it knows to be committed; otherwise the library runs. Any voter answers directly, and a leader sends a returning follower its missing entries directly.
Lease transfers use the same election, so the planner now keeps 2,048 of them in flight per node instead of 512. With 4,096, transfers outlasted their timeout on a machine with 50% of CPU steal.

Three changes go with it. Their gains were not measured separately.

- A new leader proposes its lease behind its empty entry, if the holder is not serving. That saves one of four round trips.
- An event that concerns all ranges fills a backlog instead of the pipeline's queue, the failed node's leases first. A dead predecessor is asked for its closed timestamp by at most 256 ranges per period.
- Status and heartbeats share one census of at most 8,192 replicas a call. Unserved replicas and awaited verifiers are counted incrementally, so readiness does not rest on an old census.

## What failed

At first only the thread's speed paced the direct campaigns. With 1 M ranges, a node began all its 333,000 within seconds. On an overloaded machine the queues then outlasted the delay of the second candidate,
which doubled the work, and epochs ended. Now at most 32,768 are in progress, and second candidates and retries wait for as long as elections finish at a high rate.

`TestLeasesLeaveANodeThatLosesPackets` failed for 6 of 40 seeds before, and for 12 with direct elections. A degraded node whose handover timed out campaigned at once, deposed the target and took the lease back.
It now leaves that election to the others, and 4 of 25 seeds fail. In two of those the node does not count as degraded.

When two survivors regained their liveness together, each granted the other's pre-vote and then voted for itself, often twice in a row.
`TestEpochOfANodeThatDiesDuringAStallOfAllDisksEnds` failed for 7 of 80 seeds before this work, and for 9 with it. The candidate of lower precedence now yields, and 1 fails.

A restarted node was not cold to clients before its first heartbeat. Reads of its former leases then waited up to 0.9 s for the busy store thread.
It now counts as cold for its first 2 s, and the longest read was 88, 95 and 419 ms in three runs on a busy machine. The last fell in the first second, before the node had opened its store.

A new store wrote its first states into a write buffer of the smallest size, whose list of chunks is copied for each new chunk. That took 2 s for 250,000 ranges, and grew with the square.

## The start of 1 M ranges

A timeline of each node's CPU time showed that 10 to 14 s of a new cluster's 62 were idle. The gains below come from single profiles, on a busy machine.

| Cause | Change | Gain |
|---|---|---|
| The coordinator of `init` asked itself to join, and held that call for 5 s, on the goroutine that creates the cluster | It holds only other nodes' calls | 5 s, at any size |
| Readiness used the lags of a census from the time of the elections, until their timers had expired | The sweep starts again once no replica is unserved | 7 to 8 s |
| The collector marked a growing heap at each doubling | `GOGC` is 800 until the node serves, within the memory limit | Not measured by itself |
| Three maps had an entry for each range, and each insertion missed the cache | Bitmaps for the ranges shared with a peer, and a table for loading | 1.9 s of each node's opening |
| The directory went through the general merge | [Whole pages](system-leadership.md#the-directorys-load) | About 4 s on each member, extrapolated from 250,000 |

The builds alternated on 12 shared cores of a machine with a load average of 30 to 83 on 32 cores. [Benchmarks](../docs/benchmarks.md#failures) has the new figures.
Commit 2d09ae0a took 64, 85 and 53 s for a new cluster, and 58 and 37 s after a kill; the script's time limit ended its second restart.
With 250,000 ranges, its longest reads in a failover were 1,076, 97 and 99 ms, and its node was ready again after 11.2, 9.2 and 10.9 s.
The takeover itself has not changed, and its longest read follows the machine's load in both builds.

## What is left

The start of 1 M ranges is spread over many steps: the first node builds the directory and opens its store before the others can join, which takes about 5 s each time, and the elections then take 13 µs per replica on one thread.
A sixth of the CPU time is the garbage collector's, and a fifth of the store thread's is cache misses on replicas. Smaller replicas would help all of these.

The margin of a failover is about a factor of two. With up to 22% of CPU steal, no read failed and the longest took 92 to 369 ms. With over 50%, about 200 failed in each of two runs.
Under the same steal, a restart of all nodes with 1 M ranges took about 150 s. The takeover of a whole copyset in one record would widen that margin.
