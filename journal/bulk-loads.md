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
