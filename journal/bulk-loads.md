# Restores and sorted imports

## Problem

The target is 200 MB/s per node, at 2 bytes written per byte. With rows of 275 bytes, a restore reached about 110 MB/s and a sorted import 55.
Each row was written to the log, to a sorted run and to the base. Beyond 32 write buffers, joins rewrote it too.
[The benchmarks](../docs/benchmarks.md#restore-and-sorted-import) have the results. The rate is still missed for most inputs.

## Roofline

One node of 2 GiB restored 3 GB on a quiet AMD EPYC machine, before the last row of the table of changes. Its profile of 10 s covers roughly 4.5 M rows.

| Resource | Cost | Allows about |
|---|---|---|
| The disk, with direct synced writes | 1.8 GB/s | 850 MB/s |
| The store's thread | 2.3 s | 530 MB/s |
| Adding the rows to the read cache, for which that thread waits | 2.0 s | 350 MB/s together, since they overlap in part |
| Sorting the write buffer and writing its tables | 2.8 s | 440 MB/s with one writer that never waits |
| Verifying and decompressing the backup | About 4 s, on up to eight threads | |
| All threads | 18 s | 3 cores for 200 MB/s |

It ran at 137 MB/s, so no resource was exhausted. The first guess, that CPU time was the limit, was wrong: cheaper commits alone gained little.
A trace on a busy machine showed a cycle of 16 ms with 2 MB, in which proposing, syncing, applying and caching followed each other.
A range has one Ready in the pipeline, so only different ranges overlap these steps. A sorted import writes to one range at a time.
Before its first row, a restore of 1 GB also spent 1.1 s on verification and 1.6 s on splits. An import first checks its file on one thread, at 290 to 380 MB/s.
With three regions, each commit also takes one or two round trips, and an import has at most 64 batches in flight. Three nodes were not profiled.

## Options

| Option | Verdict |
|---|---|
| Replicate finished tables, with a log entry that names them | Not built. It writes each byte once, and would avoid the cycle above. But every replica must store the file before it acknowledges the entry, and keep it for lagging followers. The timestamp is known only at the proposal, and a base row has it in its value. Watches and the read cache would need the rows anyway. It would not shorten the check of an import |
| Leave the values in the log | [Lost before](history-storage.md#tables-against-an-index-of-the-log), by its random reads |
| **Let a checkpoint write series of new keys to the base** | Chosen. It is local to a node, so replication, closed timestamps, watches and recovery are unchanged. It also serves applications that append. The log's copy remains, so incompressible values cost a little over 2 bytes per byte |

Only the first option can bring incompressible values below 2. For the rate, a second Ready per range and a parallel check of the file come before it.

## Changes

Only the sum was measured in alternating runs on a quiet machine. The evidence for each part is from single runs on a busy one.

| Change | Evidence |
|---|---|
| Series go to the base, with up to three writers | Bytes per byte after all merges fell from 3.3 to 2.2, and for JSON from 1.9 to 1.5. Of 1.1 GB, 4 MB went to sorted runs |
| The checks of a restore's commit are one timestamp in memory | Admission fell from 42% of the store's thread to 20% |
| A write buffer of ascending batches is sorted by batch | No visible gain: sorting kept 5 to 6% of the CPU time. It spares 32 bytes of scratch memory per row |
| An import sends an ascending batch within one range as one commit, and parses ahead, with shortcuts for plain text | The command's CPU time for 4 M rows fell from 42 s to 18 s |
| A pass counts the rows of commits, a range syncs up to four entries at once, each call of a restore has its own range, and splits run 32 at a time per node | Not separable from the noise. Checkpoints copy more unapplied entries, which adds about 0.05 bytes per byte |

## What it costs

- A reader of changes used to skip the base. Each series now has a stored timestamp bound, which is the format of cluster version 7. One bound for all keys would make every watch and incremental backup read the whole base after a restart.
- A new key that is soon overwritten or deleted reaches the base, where it used to end in a sorted run. Rows with a TTL below two retention periods are exempt.
- Keys under a range tombstone take the old path until it is merged. That includes a restore just after `delete-range`.
- In the scenario `ascending-local`, on an overloaded machine, nodes of 256 MiB peaked at 269, 270 and 271 MiB, against 259 with this path off and 250 at commit 2d09ae0a. The cause was not found, so nodes below 512 MiB keep the old path, and then peaked at 249 MiB in one run. Nodes of 512 MiB peaked at 489.

## Many clients

At full size, 30 loaders with 256 ascending streams each took 172 s, and a node wrote 45 GB for its 11.4: 13.4 to the log, 12.2 in checkpoints, 8 to 9 in joins, 7 in merges and 4 in compactions, with more to follow.
Each checkpoint of 100 MB holds about a thousand pieces of 100 KB, which are far too short for a series.

| Option | Verdict |
|---|---|
| A table in the base for each piece | Not built. It would reach 2.2, but leave 50,000 small tables per node, each with its own sync, index and descriptors, which every later miss pays for |
| Fewer streams in `bench load` | No. It would change the benchmark, and help no user. [Reversed below](#few-streams-and-a-larger-write-buffer) |
| Leave the load in its sorted runs for good | Newer rows would reach the base below them |
| **One merge after the load, and no join or compaction** | Chosen. Its floor is the log, the checkpoint and the merge: about 3.2. **The target of 2.5 holds only until that merge** |

One node of 512 MiB loaded 1.6 GB from 640 streams into ranges of 480 rows, with a retention of 8 s. It then took 2,000 writes and 2,000 reads a second for 40 s, none of which failed. Those add about 0.2.

| Build | Bytes per byte at the end of the load | After the 40 s | Joins | Compactions |
|---|---|---|---|---|
| Block files alone, three runs | 2.76, 2.85, 2.83 | 5.40, 5.52, 5.39 | 0.6 to 0.8 | 1.1 to 1.4 |
| The expiry waits, sparse sorted runs count as an eighth, and the two changes below; alternating with the above | 2.27, 2.25, 2.26 | 4.49, 3.90, 4.68 | 0 | 0.5 to 1.2 |
| A merge's tables also end with the base's vacancies, one run | 2.27 | 3.50 | 0 | 0 |

The compactions of the second row surprised me. The first checkpoint finds the base empty, so all its pieces form one series. The load's merge then overlapped those few rows everywhere.
My first version took a checkpoint for a load only if its buffer was full. At full size the log reaches its limit first, so that would never have applied.

With 128 streams, most pieces are series. Two other costs showed there, in one run each with 1.2 GB:

| Change | Compactions | Total |
|---|---|---|
| None | 1.77 | 4.67 |
| The small tables above one large table are compacted together. Each had rewritten it again | 0.75 | 3.65 |
| Pebble splits a table to ingest another between two of its keys. 40% of the series had gone to level 0 | 0 | 2.89 |

The full-size load has not been repeated. Loads of random keys gain only the postponed expiry, and a load beyond 256 checkpoints is joined or merged in parts.

## Few streams, and a larger write buffer

At full size, the load's one merge took 37 s of CPU time per node, inside the first three minutes of the main job: 17% of a node's profile. Until its end, each miss also passed 120 sorted runs.
Of that merge, 25% were reads, 22% writes and syncs, 8% copies, 6% the checksums of its inputs, and 6% compression and the checksums of its output. Tuning could not remove half, so the merge had to go.

| Option | Verdict |
|---|---|
| Keep the load's block files as a layer below the base | Not built. The base would need deletions of its own that outlive its compactions, and every miss would keep its 120 filters |
| One virtual table per piece | Not built. It is 90,000 tables per node, and each change of the engine lists all |
| Fewer streams | Alone it gains little, see below |
| **Fewer streams, and three times the write buffer during a fast load** | Chosen. The read cache returns that memory from its loan |

**This changes the benchmark.** Each worker of `bench load` had its own part of the keys, which made 7,680 streams at full size, and 770 per node. Now the workers of a loader share one or a few streams, as concurrent imports do.
`--streams 7680` restores the former shape, which still costs about 3.2 bytes per byte.

Three nodes of 3 GiB in tmpfs, with simulated round trips, took 2 to 2.4 GB each from 30 loaders with 26 batches in flight. That is the number of streams and the window that one node sees at full size.
Then followed 25 s of checked reads and light writes, at a retention of 10 s. Each row is one run.

| Build | Share of the rows in sorted runs | Bytes per byte, after the merge | Tables per GB |
|---|---|---|---|
| 30 streams | 32% | 2.58 | 580 |
| The larger write buffer | 9% | 2.22 | 720 |
| A table ends only where the next key arrived half of the buffer earlier, instead of a sixteenth | 11% | **2.23** | **160** |
| The same build with 780 streams, and 45 s for its merge | 90% | 3.13 | 440 |

I had expected the second row to be enough. But the rows of one stream arrive out of order by the difference between round trips and by refusals, and a checkpoint covered only 0.7 s.
With eight streams on nodes of 1 GiB, 35% went to sorted runs, their merge overfilled the upper levels, and the total was 3.03. The 6,000 tables of a full-size node would also have exceeded its descriptors, and so have ended most asynchronous reads.
The nodes peaked at 2.7 GiB. Nodes of 1 GiB have almost no loan, and so gain little.
A restore of 700 MB wrote 2.13 bytes per byte instead of 2.21, and a sorted import 2.25 instead of 2.20. In two runs each on an overloaded machine, both were slower: 95 and 113 MB/s against 109 and 121, and 108 and 47 against 113 and 69. I could not tell that from the noise.
Three kills with over 260 MB in the write buffer lost no row. None of this has run at full size.

### Independent test

An independent tester (a model) ran one node on tmpfs, with loads into 2,500 ranges. Beside each load ran checked gets and scans 3 s in the past, puts, deletions and TTLs of other keys. No row was lost, and no answer was wrong.

| Case | Result |
|---|---|
| 2 GB into a node of 2 GiB, with three kills at over 240 MB of write buffers | All rows. The peak was 1,939 MiB |
| The same on data of 0.6, going back to 0.6 at one such kill, and forward again | All rows |
| `--memory 128MiB` | No extension, and a peak of 125 MiB. **Every count was refused**, as in 0.6: its batch of 256 ranges exceeded the connection's share. It now narrows, as a scan's does |
| A restart with 256 MiB after a kill with 170 MB in the buffer | 260 MiB at the peak |
| The load fills a disk of 2.5 GB | Puts are refused with 480 MB left |
| **The free space vanishes at once, with 170 MB in the buffer** | **The node waited for space for good**, although all rows had been deleted. The build without the extension freed its disk in 10 s |

The ballast had the size of two usual write buffers, and the checkpoint needed three. It now includes the extension, and the node freed its disk within 10 s in both runs.
That costs 128 MiB of disk at the default `--memory`. The extension shrinks where the ballast would exceed half of the space below which a disk is low.

Restore and import are not slower beyond the noise. These are MB/s of `benchmarks/bulk` with 700 MB on eight reserved cores, in alternating runs:

| Input | Without the extension | With it |
|---|---|---|
| Random values: `import`; `restore` | 129, 121, 135; 142, 153, 165 | 121, 127, 127; 155, 177, 157 |
| JSON documents, against an earlier build of 0.7: `import`; `restore` | 98, 91, 100; 160, 155, 156 | 85, 95, 98; 156, 163, 151 |

An earlier pair with random values, against that earlier build, had 131 and 154 against 102 and 140. With the extension, random values cost 1.8 to 2.0 bytes per byte instead of 2.1 to 2.2.

Power losses were tried only in the simulation, with the extension turned on for 1,500 seeds. None failed, but the extension began only three times.

## Why the load is slow

The nodes slept for 28% of the time, and held a tenth of the rows that the loaders had in flight. My first guesses were the client's window and the loader; but one loader reaches 170 MB/s with the same simulated round trips.
The metrics of two runs, on 30 and on 9 machines, show that a few leaseholders refused writes throughout, at a latency of 0.38 s, with an idle store and no lack of credit. All others answered in 0.08 s, at the same rate.
Every worker meets each leaseholder in turn, so the workers collect at the slowest, which led 35,000 and 26,000 rows a second.

All but one of those nodes were at an end of the link of 146 ms. Under overload, a leaseholder's window waits for its slowest follower, and one TCP connection carries about 3 MB per round trip with Linux's default buffers, or 20 MB/s.
That is the likely limit. I could not confirm it, because simulated round trips bypass TCP's windows, and the kernel had no `netem`. Larger socket buffers would test it; the remedy in the product is several connections per peer for log entries.
