# Light writes caused reads in proportion to the data

**Found by** the fault scenario `light-writes`: at 20 writes a second, a node with 244 MiB of values read 104 to 108 MiB during six expiries, where the limit is 24.

**Causes.** A log of each ingestion and compaction showed two.

1. Each expiry added a table of 30 kB that overlaps all others, so the engine [sampled](hidden-rows-keep-their-space.md) every table again. That read 8 MiB per expiry, and would grow with the data.
2. Every sixth expiry started a compaction of level 0, which rewrote the whole level below: 27 to 62 MB for 170 kB of input.

**Fix.** A sample stays until the newer tables have a range deletion, or enough entries to hide a 32nd of its table at the size of its largest sampled row. The level below level 0 holds 16 MiB instead of Pebble's 64.
The first change alone left 78 MiB.

**Cost.** A store gets each further level at a quarter of the former size. Over the whole scenario, with its load of 1 M rows, the nodes read 1,277 to 1,463 MiB, against 1,458 to 1,530 with the first change alone, in one run each. Larger stores were not measured.

**Tests.** The scenario, `TestFewOverwritesRenewNoSample` and `TestSmallChangesAddUpToANewSample`.

## A compaction renewed all samples

**Found by** the same scenario, which failed in 2 of 10 runs at commit ab6661a6, with 25.7 and 119 MiB. Commit 58f9dc29 has the same sampling and levels, and read 4 to 24 MiB in nine runs.
A log of each compaction and sample showed three causes. This is one, and the others are [open](#what-remains).

**Cause.** The output of a compaction has the sequence number of its newest entry. So all its 60,000 entries counted as new, although 600 were, and every table below it was sampled again.
That read 7 MiB beside the compaction's 15.

**Fix.** No more entries count as new than the engine has ingested since the sample. That costs one counter, which a restart resets together with the samples.

| Nodes whose only large compaction rewrote 15 to 16 MB | Read during six expiries, MiB |
|---|---|
| Before: 2 of 12 | 26.4 and 28.2 |
| After: 7 of 24 | 18.7 to 20.7 |

**Tests.** `TestCompactionOfFewOverwritesRenewsNoSample` fails without the fix. `TestTablesOfAnotherIngestionRenewASample` and `TestShortenedValuesFreeTheirSpaceAfterARestart` check that the bound omits no sample.

## What remains

With that fix, the scenario failed in 1 of 8 runs, for the first of these causes. The run with 119 MiB has no log, and fits both.

- **The level below level 0 exceeds its 16 MiB.** A load can leave it just under that limit, and it has keys from all ranges. After another 173 kB, Pebble merged it with both lower levels, and the node read 244 MiB.
  That empties the level, so it recurs only after 16 MiB of writes. Another limit would only move the threshold. `TestKnownIssueFewOverwritesStartACompactionOfTheLastLevel` shows it.
- **The compactions of the load outlast the 30 s that the scenario waits for them.** With twelve nodes on three cores, the [paced](../background-pacing.md) compactions wrote 12 to 23 MB/s and ended over 10 s late. The node read 230 MiB.
  No metric shows pending compactions, so the scenario cannot wait for their end. Its limit and timing are unchanged.

Sampling still reads about 3% of the data per 1,800 scattered writes of 256 bytes, because each write counts for every table that its own table overlaps.
