# Catch-up in one stream per peer

## The problem

A leader kept a 32nd of `--memory` of log for followers that were behind. Beyond that, each range needed its own snapshot. An independent tester (a model) measured three results of that at commit 9720c0a7:

| Scenario | Result |
|---|---|
| **Busy.** Three nodes of two cores, 20,000 ranges, 50,000 reads and 55,000 writes a second. One node is down for 30 s | 58 to 63% of the writes failed in the minute after its return, against under 2% while it was down. It was ready only after the load ended |
| **Idle.** 1.1 GB in 400 ranges, of which 8 are written. One node is down for 15 s | 138 snapshots of 428 to 440 MB, for 41 MB missed |
| Thirty machines. A region is cut off for 40 s | 42 GB in 100,220 snapshots, for 3.2 GB missed |

There were four causes. Every lagging range got a Raft node and probed its follower every 400 ms. The budget dropped logs by age, so busy ranges cost idle ones the two entries of a takeover.
An increment needed the receiver's last write to be within the sender's history, which that of an idle range never is. And a snapshot has a fixed cost: two round trips, a cursor in every sorted run, a Raft node, and a reload of the span in the read cache.

## Three small changes

1. A follower that lacks compacted entries stays paused in the direct mode, without a timer. In the simulation, 120 waiting ranges sent 40,660 bytes in 2 s with their heartbeats, and send under 9,600 without.
2. An increment starts at the receiver's last write if the sender has collected no write above the receiver's *closed timestamp*. That covers idle ranges, and also those that are written less often than the retention.
   An equal last write alone is not enough: the decision of a prepared part writes below it. `TestSnapshotHasACommitBelowAnEqualLastWrite` loses that commit under such a rule.
3. The budget drops the largest logs first.

The three were measured on real processes only together, in one run each. *Busy:* no write failed, but the node took 51 s and 20,000 snapshots. *Idle:* 8 snapshots of 51 MB.
So they removed the outage and the idle copies, and left the cost per range: about 400 snapshots a second.

## Where the missed data comes from

| Source | For | Against |
|---|---|---|
| The sorted runs, in one pass for all ranges | No further space or writes. Each range is complete at its turn | It ends at the retention, which is a minute in the full-size runs. Prepared parts, splits and merges each need a rule. The sender seeks in every sorted run for every range |
| The node's log, kept on disk | No further writes. Plain Raft | Each sender reads all of its log for each peer. It must repeat the replay's logic to omit overwritten entries, needs a reader beside the writer, and must find where each range's entries start. Stragglers need another pass |
| **A queue per peer, of the entries that leave the memory** | Plain Raft, with only applied entries. It is already grouped by range, and continues exactly where the memory starts, so there is one pass and no search | One more write of the missed bytes on each survivor. It ends with its node's process |

I built only the third. The other two lost on these arguments, not on measurements; the incremental snapshots that remain are the first, range by range.

The receiver has no new way to change a replica. A batch becomes an append of the current leader, and takes the path of any other. That settled the restart check, exclusions, merges and terms without a line of code.
The follower's ordinary reply resumes the replication once it reaches the log in memory. So no message reports the positions of all replicas: one heartbeat per range does, batched per peer like all envelopes, and the stream does not wait for it.

A block of 1 MiB has a checksum, and a queue that fails for any reason is discarded. Nothing syncs it.

## What went wrong on the way

- **Only the leader queued at first.** That halves the writes, but one lease transfer during the outage then costs the range a snapshot, and a degraded node transfers all of its leases. Now every voter queues.
  On a survivor at 25,000 writes a second, queueing takes 0.47 of 7.3 CPU-seconds, or 1 µs per entry.
- With that, a queue was thrown away when its range had no leader at the peer's return, which is when it matters most. A batch now waits up to 5 s for the election.
- The right half of a missed split refused its entries, because they arrived before the split had applied. The left half is now queued at the split, and a batch without a replica waits for the earlier ones.
- Under writes that each exceed the budget, a range never left the queue. A range may now exceed the budget while under 4 MiB of its peer's queue are left.
- An absent non-voter made the budget drop entries that were in flight to a voter, whose loss then cost a snapshot. Those now go last, which made the separate budget for non-voters unnecessary.
- A replay of the log at a start would have queued the entries before each split, since no peer is live yet.

## Results

Three nodes, with their data in tmpfs and round trips of 64 to 146 ms. `bench` checked every answer. *Missed* counts keys and values. What is still in memory at the return takes the ordinary channel, so the stream can be smaller than that.

| Scenario | Missed | Stream | Until ready | Returning node until then | Failed writes |
|---|---|---|---|---|---|
| *Busy*, three runs, which first look at the node after 15 s | 454 MB | | At most 15 s | | None |
| *Busy*, with a profile | 454 MB, and 130 until ready | 563 MB | 8.6 s | 13.4 CPU-seconds; 1,371 MB written | None |
| *Idle*, three runs | 41 MB | 41, 45, 41 MB | | | |
| 25,000 ranges, of which a tenth get 12,000 writes of 1,000 bytes a second; `--memory 1GiB`, `--retention 20s`; down for 60 s | 734 MB | 662, 672, 671 MB | 5.8, 7.9, 6.5 s | 8.4 to 10.3 CPU-seconds; 1,536 to 1,892 MB written | None |
| 1,000 ranges, which all get 12,000 writes of 256 bytes a second; down for 60 s | 198 MB | 185, 185, 186 MB | 4.5, 5.7, 5.5 s | 9.8 to 11.6 CPU-seconds; 464 to 475 MB written | None |
| 5,000 ranges, of which a tenth get 6,000 writes of 1,000 bytes a second, on ext4 and three shared cores; down for 60 s | 367 MB | 392 MB | 5.0 s | 5.5 CPU-seconds; 853 MB written | None |

No run needed a snapshot. Once, with all three nodes and the generator on three shared cores, 34,689 writes failed during a catch-up at 25,000 writes a second; a second such run failed none. The cause was not traced.

### Many ranges

With 250,000 ranges on each node, the stream crawled for its first 10 s. The returning node was busy with its replicas, and the window took that delay for a queue on the link.
Each waiting range also probed its leader every 400 ms. Now an acknowledgement says how long its chunk waited at the receiver, and probes are spaced by an eighth of the lag.
The two changes were measured only together, in one run each, with nodes of two cores, `--memory 8GiB` and 18,000 writes of 256 bytes a second. The node was down for 40 s, and missed 198 MB.

| Ranges | Until ready | CPU-seconds | Written | Failed writes after the restart |
|---|---|---|---|---|
| 250,000, before | 21.3 s | 20.3 | 644 MB | 40,790, and 39,228 before the restart |
| 250,000, after | 8.0 s | 12.1 | 572 MB | None |
| 1,000, before, on another machine | 4.6, 9.1, 3.9 s | 6.9, 14.2, 6.0 | 532 to 588 MB | None |
| 1,000, after, at the same time | 4.7, 7.6, 3.8 s | 7.7, 13.2, 6.4 | 436 to 540 MB | None |

With 1,000 ranges nearly everything was still in memory, and two of those six runs installed 2 and 4 snapshots. On that other machine, no run with 250,000 ranges ended within 165 s, with or without the changes; their phase was not recorded.
A node with 250,000 ranges and `--memory 2GiB` is over its memory, and on one core it did not catch up in 90 s.

A follower that had committed entries and not applied them refused an overlapping batch, because Raft ignores an append that starts below its commit index. Such a batch now waits for the apply.

A repeat on quiet cores took 8.0 s and 12.0 CPU-seconds, with no snapshot and no failed write. It sent 1.33 times the missed keys and values, since the stream also has the takeovers of 83,000 ranges.
Its setup took 27 s, and 93 s on three busy cores. With 71 s of load and the check, that alone can exceed the 165 s above; nothing hung in either run.
On those busy cores, the catch-up took 16 s and 1,511 snapshots, and writes were refused before it and during it.

## A sender that restarts

| Option | Result |
|---|---|
| The other survivor sends its queue | Not built. Two streams would have to be ordered per range, and it fails once both have restarted |
| Increments beyond the retention, for ranges without deletions | Not built. It needs new replicated state, and excludes every range with a TTL |
| **The queue's files outlast the process** | Chosen. Each checkpoint queues what absent peers lack, and the replay keeps the rest |

A start reads no block. It assumes that the queue has every shared range up to the checkpoint, and the follower's refusal corrects that.
An entry reaches a file only after the log has synced its commit index, a file names its generation, and its checksums depend on its store. Otherwise a restored cluster could get entries that it has replaced.
The simulation did not set the generation at first, and then showed exactly that.

With 2,500 ranges, a retention of 10 s and an outage of 40 s, one sender was killed in the middle. One run each: 370 MB and 618 snapshots for 122 MB missed before, and 126 MB without a snapshot after.
The takeovers of idle ranges stay in memory too, because a lease that moved during the stream cost them a snapshot.

## The snapshots that remain

At full size, a node got about 8 snapshots a second, in messages of 17 KB. So the windows were at their minimum, and there were three causes.

- Each chunk had its own read, which seeks in every sorted run. That took longer than a round trip, so the window never filled, and never grew. A read now takes 256 KiB.
- An increment counted as its whole range, on both sides, so a link carried one at a time. Short ones now admit further offers.
- The sender read the whole range, and the receiver read it again for its cache. The sender now skips the layers without a newer version, and the receiver applies writes.

With 1,000 ranges of 2 MB and the queues' files deleted, about 520 increments took 40.3 and 40.0 s before, and 650 to 800 took 7.5 and 7.8 s after. The three changes were measured only together, and before the two that follow.
With a higher limit on the receiver, 1,000 then took 4.2 s on busy cores, in one run. Under a rate limit of 20 KB/s, sixteen increments took turns for longer than their timeout, so further offers now need a link that keeps up.

## A restart of all nodes

One run at full size, before these changes, had these phases. It was not repeated, so the target of 10 s is not shown.

| Seconds after the start | Phase | Change |
|---|---|---|
| 0 to 5 | The stores open, the system leader is elected at 4.1 s, and the epochs begin | None. I suspected split votes, but of 120 simulated restarts, nine in ten had a leader within 0.3 s of the last member's start |
| 5 to 13 | The ranges elect their leaders. On one node, 40% of the store's thread retried the reads that waited for that | A read is tried only once its replica has the lease |
| To 37 | About 1,800 snapshots, probably for followers that lacked the last entries | The replay keeps its entries, and snapshots overlap |
| To 65 | Nodes load arbitrary rows into their caches, and are not ready | [They no longer do](warm-return.md#a-small-cache) |

Three nodes with 25,000 ranges in tmpfs showed none of this: their last request failed after 3 s.

## What remains

- The receiver is limited by CPU time. In *busy*, its two cores went to the store's thread (31%), loading the read cache (18%) and checkpoints (17%).
- A leader whose queue is gone, as on a scarce disk, sends snapshots although the other survivor has the entries.
- Ranges catch up in the order of the queue, so most become readable only near its end.
- Only one run had a real disk, and none an outage of more than a minute. Three of nine small nodes, in one region, missed 163 MB in 40 s: they got 1.05 times that, and read locally after 4 s, in one run.
- A lease that moves during a stream, as when a sender crashes, still costs a written range a snapshot.

## Independent test

An independent tester (a model) found no lost write and no replicas that differ, and fixed two stalls. Both figures are from the simulation.

| Stall | Cause | Before | After |
|---|---|---|---|
| A second voter fails during a catch-up, and a write waits for the whole queue | The stream kept advancing the range's last write, so the follower refused each incremental snapshot. The range now leaves the queue. Chunks in flight still cost one increment | 10 s, the whole queue | 5 s |
| Over a round trip above 1 s, the window stays at 64 KiB | Each reply reset the timeout to 1 s, and each timeout reset the window. The timeout now follows the round trip | 54 s for 3.3 MB, against 12 s by snapshot | 11 s |

Clusters of three or six processes with `--memory 256MiB` ran `bench` with transactions and watches, beside splits, TTLs, deletions of intervals and conditional writes. All replicas were then compared with each other, and the latter writes with a model.
The faults were:

- an outage beyond the retention, with a restart of the receiver and a crash of a sender during a stream
- pauses, partitions, stalled, slow and full disks, and a slow link
- a node that is replaced and decommissioned; its queues' files were removed
- file systems of 700 MiB, where the queues were discarded at their limit and no write of `bench` failed
- upgrades from 9720c0a7, with a rollback, and with a node that is down across `finalize`

No node exceeded its memory. 2,500 seeds passed with log budgets of 1 to 2,000 bytes, more writes and no limit on the queues, since the ordinary ones stream only about 13 entries each.

Still open:

- With entries that each take over a second on the link (200 KiB at 125 KB/s), a stream repeats some, and sent up to 1.55 times the missed bytes.
- Not tried: five voters on real processes.

### Queues that outlast a restart

Another independent tester (a model) used real processes on a real disk, on a busy machine.

| Finding | Cause | Change |
|---|---|---|
| With a queue file from another cluster in a sender's directory, the returning node committed foreign entries, and stopped on their timestamps. Later timestamps would have passed that check | A follower commits each batch that follows its log, and nothing tied a file to its store. All clusters start in generation 0 | The store ID and the start of the generation seed the checksums. The same test then ended with a snapshot and the right rows |
| Seed 7200011 made no progress within 5 s | The check of availability started up to 240 writes a second on 60 ranges, and a credit of 200 bytes carried about 70. It timed out behind its own backlog | With so little credit, the check has one pending write per range. Its timeouts are unchanged |
| Seed 81230178 made no progress within a minute | For 84 s, a transaction every 60 ms outran a follower that a credit of 200 bytes gave 20 entries a second. It was still catching up at that rate at the timeout. A real node's credit is a 32nd of its memory | With that credit only, the timeout grows by a round trip per missing entry. The workload is unchanged |

These runs had no wrong answer:

- senders that restart during an outage with truncated, overwritten, repeated, stale or deleted queue files, under deletions, range deletions, TTLs, commits, watches and pauses
- `recover` with queues on disk and a copied data directory, which removed the files
- the replacement of a dead node while three nodes join, with 4,000 ranges, kills and a pause. The queues' files were removed. With `--memory 256MiB`, the peak was 244 to 253 MiB, against 246 before these changes; one of the three runs logged the warning about `--memory`
- about 55 increments over a shared link of 100 Mbit/s: ready after 14 to 22 s, against 10 to 17 s before (three and four outages, both builds at once). With reads and watches that filled the link, one return took 60 s; the earlier build did not run that
- a rolling restart with 330 MB per node and `--memory 256MiB`: no failed request, and the same read p99 as before. The files were in the page cache, so this does not show the price of a cold cache

Not tried: a real power loss, a start on a nearly full disk, merges on real processes, and the read p99 beside a large repair.
