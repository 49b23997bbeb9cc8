# Sorted runs in block files

## The problem

Sorted runs were Pebble tables under a key prefix. A prototype suggested that plain files would halve the cost of flushes and merges, and a scan in a long history cost [42 µs per row](scans-by-timestamp.md), against a target of 5.

I first took one profile of each load, in shares of a node's CPU time:

| Load | Flushes | Merges and joins | Compactions | Samples for hidden rows | Lookups in sorted runs |
|---|---|---|---|---|---|
| `benchmarks/stores`, `batched/mix` | 6.4 | 1.4 | Not listed | | |
| The slice at 0.4 of its rates, with 800,000 rows | 2.9 | 1.6 | 7.2 | 2.6 | 5.2 |
| Full size, the steady mix, four nodes | 3.7 | 6.5 | 4.3 | 5.0 | |
| Full size, the load | 22, of which 15 copy into the page cache | | | | |

**The guess that block files would save an eighth of the CPU time was wrong.** Compactions and the base's tables stay Pebble's, and the kernel's part stays too. So the profile promised 3 to 5%.
I built them for the scans, which need a layout that tables cannot have.

## Options

| Option | Verdict |
|---|---|
| Two sorted runs per join: the newest versions, and the rest | Estimated at 9 µs. It needs a bound on when the rest was overwritten, and does nothing for the runs of flushes |
| Keys apart from all values | A scan would read only keys in older runs, but each lookup two blocks |
| **Two streams per file: each key with its newest version, and the overwritten versions without keys** | Chosen. The entry of a key locates its older versions, so they are read only on demand, and no bound is needed |
| Reference counts of files in the history's layers | Another atomic operation per read, and a second protocol beside the engine's views |
| **The engine's views keep the files** | Chosen. An ingestion commits them with their summary, and the memory engine stores them as keys, so the simulation's crashes needed no change |
| Prefix compression of keys | Not built. It saves about 15 bytes per key, and costs a copy per step. S2 finds long prefixes |

The index is used as it is stored, so a file beyond the memory for indexes costs one more read and no decoding. The old writer remains, because a node must be able to go back until the upgrade is finalized.

## Results

Old and new alternately, unless stated.

| Measure | Tables | Block files |
|---|---|---|
| `BenchmarkScanOfLongHistory`, µs per row, one run each | 17 | 3.5 |
| The same load on three nodes, 120 scans a second, one run each | 42 | **17.6, then 16.5 and 14.2 on another cluster. The target of 5 is missed** |
| The same at 1,000 scans a second | Not run | 8.0 |
| `benchmarks/stores`, `batched/mix`, µs per read, 8 shared cores | 2.00, 1.89, 1.84 | 1.82, 1.83, 1.75 |
| The slice at 0.4 of its rates, with 600,000 rows and periods of 14 s: reads per CPU-second | 24,800, 24,700, 23,800 | 29,000, 27,200, 28,000 |

The slice's gain is more than the first profile promised, and the profiles of these runs, of one node each, do not explain it: flushes fell from 2.9 to 1.8%, merges stayed at 8.7%, and lookups rose.
A period that short may hold a compaction or not, so I would not count on more than the 3 to 9% of `benchmarks/stores`.

In a node, a scan every 8 ms finds the processor's caches cold, and the figure includes the node's idle work: rows without any history cost 6.9 µs at that rate, and 1.2 at 2,000 scans a second.
A profile of one node had 11 µs per row in the scan itself:
30% in reads from the page cache, 18% in the one block of overwritten versions per row that the run around the read's timestamp costs, and the rest in the heap of about a dozen older runs.
Going further needs a record of which older runs are wholly overwritten in a span. Only a merge or a scan could learn that.

## Large values

A merge held one block per input, which is 1 MiB with the largest values. Nodes of 128 MiB then took up to 1.7 times their memory under commits of 7 MB.
Counting those blocks would have limited a merge to eight inputs there, and left scans as they were. A value from 128 KiB on is instead a block of its own, which a cursor reads when its version comes first.
In six alternating runs, the highest peak was 1.37, 1.35, 1.53, 1.42, 1.37 and 1.41 times the memory with tables, and 1.26, 1.22, 1.26, 1.27, 1.26 and 1.23 times with both changes.

## Samples for hidden rows

The engine samples tables that newer ones overlap, to find overwritten large values. Steady overwrites keep all samples outdated, so it always ran at its limit of 16 tables a second.
It now does so only below tables that have deletions, or whose mean entry is a fifth smaller. It samples one other table per second. I did not measure that gain.

## Independent test

An independent tester (a model) found no loss and no wrong answer.

- **Fixed:** a stop waited for its whole checkpoint. With 55 MB in the write buffer and each write to a block file delayed by a second, it took 64 s, past `--shutdown-timeout` and the 45 s of the deployment files. The checkpoint is now cancelled at that timeout, and the stop took 30.3 s.
  The injected slow disk hides this, because a stop clears it. The 40 s in the fix's commit message came from a cruder delay, of every `sync_file_range`.
- **Fixed:** once the base's tables had filled the memory for indexes, no new block file could keep its own. Over nine sorted runs, a get then took 51 µs and a scan of ten rows 413 µs, against 5 and 33 µs with loaded indexes, and 13 and 104 µs in tables without them. Tables now leave an eighth of that memory free.
- **Fixed:** the scenario `corruption` damaged one byte, which could lie among overwritten versions that its scan never reads.
- **Open:** `bench load` of 2.4 million rows into 6,000 ranges leaves about 150 sorted runs on one node of 128 MiB, where there were 30. A `delete-range` of all then reaches the memory limit, and took 6.7 s instead of 2.5, past its default timeout. At 256 MiB it took 0.4 s.
  The summaries take about 9 MB, and each range's queued cursor lists every sorted run. Shortening those lists alone did not help.
- **Open:** on three cores, the scenario `ascending-load` failed twice with a node of 270 MiB, against its limit of 256, while the machine was busy. Once that was quiet, it passed twice with 249 and 250 MiB, and 9720c0a7 with 249 and 248.
  It then wrote 30,000 and 32,500 rows a second, and 9720c0a7 35,800 and 37,200; the runs did not alternate. The cause of neither is known.

| Tried | Result |
|---|---|
| Three nodes against a model, four runs of about four minutes: keys of 3.5 KB, empty values and those of 1 MiB, deletions, deleted intervals, TTLs, splits, kills and stops; gets and scans in both directions at past timestamps | 345,000 writes and 18,000 pages, all equal. No block file was left once all rows were deleted and the retention had passed |
| Among those: 9720c0a7, the upgrade, the way back and `finalize`; data of 7eef41f6 with 256 descriptors, 128 MiB and evicted pages; disks of 300 MiB; erased disks | After `finalize`, 9720c0a7 refuses the directory and changes no file |
| Flipped bits, a zeroed page, and truncated, empty, missing and exchanged files | Each stops the node with the file's name. The restored file serves all rows |
| A kill during a bulk load, a backup, and `recover` from a copy of the directory; a watch of old versions | The export equals that of 9720c0a7, and the watch its model |
| 1,000 MiB of log in a buffer of 1 GiB, with 16,000 ranges, on 8 cores and tmpfs, for values of 1,000 and of 100 bytes | The first read after a SIGKILL took 3.8 to 4.0 and 10.6 to 10.7 s. A stop took 2.1 and 3.0 s, and the first read after it 1.5 and 1.6 s |
| A stop with a long log on a full disk | It exits with 0 at once, and keeps its ballast |

Not tried: a real power loss, a large buffer on a real disk, and more than 1 GB of data.
