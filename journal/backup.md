# Backup, restore and revert

## Problem

The only backup was a full export through one process. Importing it over a bad import left the bad rows, and overwrote later good ones.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who coordinates | The command. Nodes keep no state between calls, so any call can be repeated on another replica | A job in the system group, which would have to store credentials |
| Unit of work | A cursor in a key span. A node finds its replica anew for each page, so splits, merges and moves need no case of their own | Range IDs, which change during a run; one pinned storage view, which cannot continue on another replica |
| Commit point | A conditional creation of the manifest with the next number. Parts have random names | A lock object, which needs a timeout |
| Loss of the newest manifests | A `head` object, written after each manifest | A listing alone, which takes a truncated chain for whole |
| Size of a manifest | It lists only segments with data. The command checks the coverage before it writes it | An entry per range, which makes an idle run cost as much as a busy one |
| Segment | At most 4 MiB and one range, with its own checksum | One frame per part: a sparse incremental part would be read by every restore task |
| Library | minio-go with static credentials, a fixed region and no default endpoint | The AWS SDK's default configuration, which probes a metadata address. It was not built |
| Writing rows | Commits of 512 KiB that check their keys, after splitting the empty keyspace | Ingesting tables, which needs a new log command; single puts, which can overwrite a client's write |
| Resuming | Each batch writes the keys that have not changed since the restore's start. The system group stores only that the restore is unfinished | Progress objects in the destination, which may be read-only |
| Revert | Conditional writes of the keys that have changes | Comparing two scans, which costs the whole prefix and misses a later delete of an absent key |

Each commit expires 8 s after its node last confirmed that the restore is unfinished, and `restore --cancel` waits that long.

The default `backup_hold` is 26 hours, because a daily backup would race a hold of 24.

## Reverting an absent key

A put's condition cannot detect a delete of an absent key. Neither can a commit's `read_keys`, which compare the rows at two timestamps.

| Option | Result |
|---|---|
| Read the changes again after the put, and delete the key if a delete has preceded it | The first design, in commit 846f2e48. A command that died in between left the key restored |
| Let `read_keys` conflict with every change | Rejected by reasoning: serializability does not need it, every read of an absent key would leave the cache, and an older leaseholder would silently skip the check |
| A new kind of check, for which the leaseholder reads the key's changes under its lock | Chosen. A commit has up to 128 keys of one range, and is halved after a conflict |

The check is encoded as a negative `if_timestamp`, which the public API refuses. It needs no version gate:
a leaseholder of 846f2e48 refuses it too, and every replica applies the verdict that the entry carries.

Reverting 100,000 deleted keys on three nodes took 3.8, 7.3 and 8.2 s, alternating with 3.9, 7.3 and 7.3 s for the first design, at a load average of about 300.
With one commit per key it took 27.9 and 16.8 s, against 6.6 and 7.4.

## Deletions during a restore

The first design compared each interval with the backup and wrote what was missing. A row that a client had deleted was missing too, so it returned.

| Option | Result |
|---|---|
| Record which intervals are finished | Not built. The record is not atomic with its commit, and a delete of a key that has not arrived yet is still undone |
| Refuse other writes to the prefix during a restore | Not built. Every leaseholder would have to learn of the restore before it starts, and a failed one would block the prefix |
| Write the rows at the start timestamp | Breaks closed timestamps |
| Give every row the check of `revert`, since the timestamp at which the restore found its prefix empty | Chosen |

Only the leaseholder's check is needed for safety, and it fails once the history is collected. After a conflict, the node reads the batch's changes from a replica, and leaves those keys out.
If the batch conflicts again, the node halves it. Repeating it whole failed beside about 1,000 writes a second to random keys, because another key changed during every attempt.
A hold keeps the history of those changes. Its timestamp also tells a resuming command the start, so neither the system group nor the log has a new format.
The call to the nodes has a new name, because an older node would ignore the start timestamp.

The checks of a batch cost one scan and one read of changes for each vacant part of its interval, and the log omits them. Checking every key of a batch once a client had written between two of them limited a restore to about 6,000 rows a second. A successful restore no longer waits for interrupted calls, because all their keys have changed.

## Measurements

All nodes shared 10 cores and one disk of a machine with a load average of 30 to 100, without network delay, and with `--memory 2GiB`. The data was 4 M sample rows of 275 bytes, or 1.1 GB.
[The benchmarks](../docs/benchmarks.md#restore-and-sorted-import) have the current figures.

| Measure | Result |
|---|---|
| Restore into three nodes, first version; one run | 39 MB/s per node, 33 s of CPU per node |
| With segments in key order, which spares the sort, and a preallocated row list; one run, so the gain may be noise | 72 MB/s per node, 24 s of CPU per node |
| Restore into one node; four runs | 34, 44, 45 and 48 MB/s, 37 to 49 s of CPU |
| Bytes written per byte, at the end of the restore | 2.1: the log and a sorted run. The later merge into the base should add 1, and was not measured |
| Read p99 at 20,000 a second, alone and beside continuous full backups of 1 M cached rows; three pairs, `--memory 1GiB` | 28, 28 and 31 ms; 41, 42 and 64 ms. The busy machine dominates both |

A restore misses its targets of 200 MB/s and 2 bytes per byte.
The disk wrote 438 MB/s with `dd`, which allows three nodes about 70 MB/s each, and one node about 210.
One node stays far below that. Its profile is flat: the store's thread has 22%, building commits 18%, reading segments 12%, garbage collection 10% and the read cache 8%.
Ingesting tables into the base would avoid most of those costs, and write each byte once.

## What limits one node

The first guesses were the log's syncs and paced flushes. An execution trace of 5 s supports neither: the log's writer was idle for over half of the time, and no flush paused.
The store's thread ran for 61% of the time, and waited another 11% for the read cache. That is about twice its CPU time in the profile, and the hypervisor withheld a third of the machine's time.
All stages together take about 9 µs of CPU per row, so 200 MB/s would need over six cores, and a restore uses two.

| Change | Seconds, in five alternating rounds | Share of the store's thread in the node's CPU time | Kept |
|---|---|---|---|
| None | 35.3, 17.9, 17.2, 22.1, 20.4 | 20% and 20% | |
| The lock table does not index the keys within a commit's first validated interval, and finds them through that interval | 26.2, 19.8, 16.0, 16.4, 20.4 | 12% and 15%. Adding and removing locks fell from 5% to 0.1% | Yes, for the profile. The gain in time is within the noise |
| Also 8 concurrent batches per call instead of 4 | 19.3, 19.0, 16.0, 18.6, 15.0 | 15% and 14% | No: the gain is within the noise, and a slow disk would have twice the queue within the same 8 s |
| Also no new rows in the read cache; one run | 19.7, in the fourth round | 15% | No gain |

Two later pairs of the first two rows took 33.6 and 26.6 s, and 28.3 and 20.8 s. The last run had only 6% of steal, so steal does not explain the gap.
None of these changes comes near the target, which [later work](bulk-loads.md) has approached.
