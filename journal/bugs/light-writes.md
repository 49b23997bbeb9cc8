# Light writes caused reads in proportion to the data

**Found by** the fault scenario `light-writes`: at 20 writes a second, a node with 244 MiB of values read 104 to 108 MiB during six expiries, where the limit is 24.

**Causes.** A log of each ingestion and compaction showed two.

1. Each expiry added a table of 30 kB that overlaps all others, so the engine [sampled](hidden-rows-keep-their-space.md) every table again. That read 8 MiB per expiry, and would grow with the data.
2. Every sixth expiry started a compaction of level 0, which rewrote the whole level below: 27 to 62 MB for 170 kB of input.

**Fix.** A sample stays until the newer tables have a range deletion, or enough entries to hide a 32nd of its table at the size of its largest sampled row. The level below level 0 holds 16 MiB instead of Pebble's 64.
The first change alone left 78 MiB.

**Cost.** A store gets each further level at a quarter of the former size. Over the whole scenario, with its load of 1 M rows, the nodes read 1,277 to 1,463 MiB, against 1,458 to 1,530 with the first change alone, in one run each. Larger stores were not measured.

**Tests.** The scenario, `TestFewOverwritesRenewNoSample` and `TestSmallChangesAddUpToANewSample`.

## What remains

On a busy machine, commit ab6661a6 failed the scenario in 2 of 10 runs, with 25.7 and 119 MiB; the others read 8 to 24. Commit 58f9dc29 read 4 to 24 MiB in nine runs beside them.
The cause was not traced. Neither the sampling nor the levels changed between those commits.
