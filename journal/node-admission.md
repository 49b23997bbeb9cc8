# A node finishes what it admits

## Concurrent counts all timed out

Twenty-four callers counted 1 M uncached rows through one gateway, with a timeout of eight times a lone count. None succeeded in 30 s, for 57 s of CPU time.
Each part of a count queued by itself, so all counts advanced together. No read had a deadline, so the nodes then finished the parts of callers that had gone.

| Option | Why not, or result |
|---|---|
| Earliest deadline first | Not built. The first call in line is always about to time out |
| Fair turns among connections only | Not built. That is the old behavior with separate clients: all advance together |
| Oldest call first, and nothing else | Not built. A count of a minute would stop a count of three ranges |
| **Admit two to four calls, give every second turn to the oldest, and refuse the others after a quarter of their timeout** | 146 counts, where one caller completes 143. No timeout, and 45 s of CPU time |

A large read now ends with its call's ID, age and remaining timeout, and a cancel frame follows a failed batch. Durations need no common clock.
A call that has results from any node is never refused, so nodes need not agree. Point reads carry nothing: their queues are bounded by 50 ms.

**Gone:** the two gates of large reads, each connection's two queues with their tokens and their estimator, the refusal `errLargeReadsCongested`, and the known issue about concurrent counts.

## Writes on slow disks failed reads

With disks of 1.5 MB/s and twice their capacity in puts, about 1% of the 3 s reads failed. My first guess, that the batches were too large, was only a part of it.
A log of every sync showed the rest. Rows are cumulative, one run each.

| Change | Failed reads of 120,000 | Unknown outcomes | What remained |
|---|---|---|---|
| None | 1,261; 1,278 | 2,340; 1,507 | Syncs of over 1.5 s looked like stalls, and peers took over |
| The window shrinks while syncs exceed 300 ms | 1,567; 1,494 | 665; 940 | One sync formatted 1 MiB of the log's file, beside two writers of tables |
| A slow log formats 128 KiB, and writers of tables take turns | 541 | 503 | The node whose checkpoint came first was degraded, and reads at the leaseholder were refused with the writes |
| Peers' syncs count under overload, reads have their own limit, and busy disks need a ratio of eight | 0 | 6 | |

**The price:** that run committed about 1,200 puts a second, against 1,600 before. A node whose syncs exceed 300 ms for another cause, and that cannot pass on its leases, now refuses most of its writes.
The steps of the last row were not measured separately.

## Slow followers stopped a healthy node

On 30 machines at three times the load, a dozen had slow disks. A healthy node's one limit filled with 51 MB, mostly of reads for ranges whose two followers were both slow, and it led 500 writes a second instead of 12,500.
Rejected reads also kept it in the limited mode. Reads now have their own limit, and ranges without a fast majority get half of each. Their followers' own reports decide that, because most of 14,000 ranges have no entry in flight whose age could.

Nodes there also moved 10,000 leases each for syncs of 43 ms, where a round trip takes 64 ms. The limit is now two round trips, and the wait for a processor is subtracted.
The same floor for late timers failed the simulation: a node with a tenth of a processor kept its leases.

Nine local nodes, four of them with disks of 600 KB/s under 12,000 puts a second, did **not** reproduce that: before and after, the ranges with a healthy majority took their writes. So only a unit test shows this change.
The model showed something else: a slow follower granted credit for 13 s of its disk, and seemed stalled. The credit now follows the duration of syncs too. One run each:

| Credit | Elections | Failed reads | Failed writes, of which unknown | Epochs of the slow nodes |
|---|---|---|---|---|
| A 32nd of the memory | 8,228 | 43,591 | 134,704; 62,132 | 8 |
| What syncs in 500 ms | 2,609 | 34,982 | 120,685; 89,803 | 6 to 10 |

The slow nodes still lose their epochs. The cause was not traced.

## Goodput above the capacity

`benchmarks/overload`, three nodes with `--max-procs 1` and the generator together on eight cores, before the client's single window. One run each.
The generator is not kept off the nodes' cores, so a client that spends its time on refused calls also slows the nodes. No checked 3 s read failed in any run, and a call succeeded 2 s after each overload.

| Operation | Goodput a second at 0.5, 1, 2 and 4 times the capacity | Lowest share of the peak before it |
|---|---|---|
| Scan of 1,000 rows | 4,206; 8,388; 11,800; 14,959 | 100% |
| Scan of 10,000 rows | 609; 1,273; 1,425; 1,387 | 97% |
| Put of 1 MiB | 43; 89; 89; 87 | 97% |
| Commit of four keys | 2,332; 4,659; 8,644; 7,662 | **89%** |
| Scan over HTTP | 2,473; 3,677; 2,822; 2,222 | **60%** |
| Put | 53,602; 108,358; 221,037; 67,831 | **31%** |
| Batch of 10,000 puts | 10; 20; 21; 4.4 | **21%** |
| Get of 10,000 keys | 359; 598; 338; 101 | **17%** |
| Commit of 10,000 keys and 8 MB | 4.5; 9.2; 1.7; 0 | **0%** |

A node now admits all its parts of a wide commit or none, since its limit of 2 MiB could never hold its 4 MB of one. **That did not help this benchmark.**
Nodes still admit different attempts, and each refused one is sent again in full: one node aborted 11,836 parts and committed 1,980. Admitting only what is replicated in 400 ms changed nothing either, and was not kept.

With the client's single window, on ten cores of another machine, whose host withheld CPU time during the last five rows. One run each; no 3 s read failed:

| Operation | Goodput | Lowest share |
|---|---|---|
| Put | 71,153; 144,059; 136,801; 147,790 | 95% |
| Get of 10,000 keys | 253; 453; 97; 43, and 1,984 timeouts | **9%** |
| Commit of 10,000 keys | 2.5; 4.7; 2.5; 3.2 | **53%** |
| Scan over HTTP | 1,558; 3,009; 2,510; 1,139, and 3,065 timeouts. The p99 of the reads beside it was 1.7 s | **38%** |
| Commit of four keys | 3,496; 6,602; 4,124; 1,559, with 18,668 `unavailable` and 1,177 unknown outcomes | **24%** |
| Scan of 1,000 rows | 4,397; 6,830; 7,270; 7,345 | 100% |
| Count of 300,000 rows | 94; 152; 174; 155 | **89%** |
| Get | The generator reached 813,000 a second, and no overload | |

A batch of 10,000 puts was still refused 2 s after its overload. After 16 callers of counts had timed out or disconnected, three nodes used 0.3 to 0.4 s of CPU time in 6 s, against 3.4 to 3.9 s before.
On three cores that nodes and generator shared, the shares were 74% for puts, 78% for counts, 61% for batches and 37% for large commits.

## Not done

[A later design](node-controller.md) joins the store's limits, and moves leases gradually. The queue of peer messages turned out to be bounded already, by 64 MiB or more per channel.

## Independent test

An independent tester (a model) found no loss or wrong answer, and fixed one bug: `/readyz` failed on a lagging node that was only on probation, as all nodes can be at once.

**The client's window did not cause the collapse of small commits.** These are alternating runs of `benchmarks/overload --operations commit`, with `--max-procs 1`:

| Machine | Client, nodes | Lowest share of the peak | Goodput a second at four times the capacity |
|---|---|---|---|
| 32 cores | Both just before the window | 14%, 10%, 94% | 908; 829; 6,225 |
| 32 cores | Both with the window | 10%, 52%, 13% | 769; 4,907; 1,076 |
| 3 shared cores | Before the window, nodes of 7eef41f6 | 67%, 97%, 43% | 2,742; 3,543; 1,939 |
| 3 shared cores | Before the window, current nodes | 100%, 76%, 60% | 3,926; 3,443; 2,868 |
| 3 shared cores | With the window, current nodes | 81%, 96%, 60% | 2,410; 3,205; 3,125 |

In the runs with 94% and 52%, the host withheld CPU time. A low measured capacity lowers the offered load, as in the earlier run with 89%.
The cause was not traced, and nodes of 7eef41f6 were not run on 32 cores.

For 25 s, 36 HTTP callers counted and scanned 200,000 rows with timeouts from 1 ms to 5 s, beside 2,000 disconnections and killed commands. Every success was complete or had a cursor.
Exports, backups and counts of this build and of release 0.6 succeeded meanwhile, and so did commits and that release's checked reads, puts and watches. Afterwards no bytes were pending, and a count took 38 ms.

With one of three disks at 300 KB/s, 10,000 puts a second all succeeded. Only that node failed `/readyz`, until 3 s after the repair.
With all disks at six, four and three operations a second under 1,000 puts a second, most or many puts failed in both builds, but 0, 5 and 0 reads failed, against 113, 1,217 and 1,837 in release 0.6. One run each.

With the client's window, `large-replies` passed once, and `overload` in two of three runs on three shared cores. In the other, the p99 of the time until a scan's `overloaded` was 1.7 s.
That matches a page's wait for a third of its timeout, which exceeds the scenario's limit. Neither was changed.

Not tried: `Transact` beside a flood, two slow followers, wide commits, uncached floods, and nodes of release 0.6 in the cluster.
