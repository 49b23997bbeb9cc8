# The store's thread per write

## Problem

With history tables, the store's thread was 31% of a node's CPU time in `steady`. A range usually has one write per batch, so nothing
is amortized. In that profile, etcd/raft's calls on the leader took a fifth of the thread, and prefetching a quarter. A third of the
prefetching was for the library's private objects, which had to be found by reflection.

## Floor

For one write of 256 bytes, averaged over its three replicas:

| Part | Floor | Basis |
|---|---|---|
| Cold memory | 1.3 µs | About 50 cache lines at 25 ns ([measured](store.md)): the replica's state in each of 2.3 passes, and the entry twice |
| Copies, encoding and decoding | 0.3 µs | Estimate: five copies and three headers |
| Write buffer and read cache | 0.5 µs | Estimate: two copies and two hash table slots |

The goal was 2 µs. **It is missed:** the thread takes about 5.4 µs with 5,000 ranges, and 7 to 9 µs with 80,000.

## The leader without a Raft node

Followers already appended without a node. For the leader, the hard part is the way back, because etcd/raft cannot be started as a leader.

| Option | Result |
|---|---|
| Keep the node, and replay the skipped entries when it is needed | Not built. The entries are compacted, so it needs a placeholder for each, without a bound, and every leader keeps its node in memory. |
| Write the whole leader: probing, snapshots, transfers, joint configurations | Not built. Those are the rare paths, where the library's record is worth most. |
| **Create a node that wins the same term's election again**, in isolation, and give it each follower's last acknowledgement | Chosen. It uses the public interface only, and costs O(entries in flight). |

- The first sketch hid only the last entry from the new node. But a new leader turns a replica change into an empty entry until it has applied its
  whole log. So the replayed election lies before all entries in flight, and placeholders follow it.
- Work that is pending at the switch is not replayed. The node starts as if that Ready had been taken, and its own first Ready follows it.
  That also removed the follower's replay.
- A dead follower is paused within the direct mode. Otherwise a failure would move every written range to the slow path at the worst time.
  A follower that is live but behind the retained log does take the slow path, which now has no prefetching of the node.

| `BenchmarkLeaderWrite`, in the cache | Time | Allocations |
|---|---|---|
| Library | 3.8 µs | 9 |
| Direct | 0.24 µs | 1, the entry |

The price is 27 to 35 µs for each return to the library: per transfer, per replica change and per rejected append. A higher term needs none.

A property test gives the same inputs to a direct leader and to one that always uses the library, and compares their progress. It found that a stale
acknowledgement resumed a paused follower. After thousands of cases it found that a restored node may not send a paused follower the commit index.
The store drops messages to such a follower in either mode, and sends it a heartbeat when it returns, so the test no longer compares that index.

## Each change

Three nodes on one 8-core virtual machine that shared its host. The figure is the thread's samples per applied write, with one profile per value.
The whole profile of one build varied by 10% between runs, so a smaller difference shows nothing. Other work landed between the rows.

| Change | 5,000 ranges, 48,000 writes/s | 80,000 ranges, 32,000 writes/s |
|---|---|---|
| Direct leader (d485b41) | 7.6 to 5.3 µs; 145,000 to 167,000 reads per CPU-second | |
| Free lists, and retry records released once per buffer (09fe62a, 3b2de8b) | 5.3 to 4.9 µs, not alternated | |
| One allocation each for a descriptor, a leadership and a short log; updates are prefetched (feea8c8) | 5.0 to 5.4 µs, in a run that was 10% slower throughout | 7.2 to 7.6 µs, likewise |
| Prefetching only the fields that a stage uses (8549082) | | 9.0 and 8.3 to 8.6 and 8.6 µs |
| `PREFETCHW` for the lines that a stage writes; not kept | 5.4 and 5.4 to 5.4 and 5.4 µs | |

Only the first row is a clear gain. Pooled message buffers (31d3415) were not measured alone; their allocation was 1.5% of a node's time before.
The entry's data is still one allocation on each replica.

Saving 8,000 replicas at a checkpoint went from 22 to 12 ms without allocations (`BenchmarkSaveDirtyReplicas`). What remains is four changes of keys
per replica and the copy of its retry records. It delays writes, but no read.

## What failed

- **Fewer cache lines did not make prefetching cheaper.** It stays at a quarter of the thread. My guess is that page walks and the move between cores
  cost more than the lines: the stages of one write run on the goroutines of the connection and of the log.
  In one later run with huge pages for the heap (1c4e2c0), prefetching fell from 2.3 to 1.4 µs with 80,000 ranges, and the thread took 6.9 µs.
- **A watermark that a restart would restore was not queued for saving.** That saved one pass, and was wrong. Replay can publish a view before it has
  loaded the saved watermark, so a replica stayed on a stream that it had left, and after a second restart it served a read without a write.
  The short simulation passed; one of 8,000 further seeds failed, and so did other batches. The shortcut is removed, and has a test and a mutation.

## Not built

| Idea | Most that it could save | Why not |
|---|---|---|
| Entries that alias the received message | 0.25 µs | A follower keeps its last entry for a minute, which would keep a whole message per range. |
| Recycling the data of compacted entries | 0.25 µs | Messages in flight and the apply batch alias it. A mistake would corrupt a value. |
| Smaller messages | | The headers are about 25 of an append's 350 bytes. |
| Arrays in place of the maps of announced indexes | 0.4 µs with 80,000 ranges | A stream covers few of the cluster's ranges, so arrays would be mostly empty. |
