# Scans that skip by timestamp

## The problem

An independent tester (a model) found three scans that paid for versions that they could not see. Gets already skipped the sorted runs above their timestamp, and scans did not.

| Scan | Before | After | Target |
|---|---|---|---|
| A count of 20,000 rows at a timestamp before 45 overwrites of each, one run | About 600 ms | 13 ms | 100 ms |
| The latest ten rows, before 60,000 appends | 20 to 45 ms in a node | 0.10 to 0.16 ms in storage (`BenchmarkLatestRows`) | 1 ms |
| 100 rows in the middle of 150 versions each, in 25 sorted runs, per row | 94 to 98 µs | **42 µs** | 5 µs |

## What changed

- A scan for one timestamp opens no sorted run above it. Such a scan also fills no cache if a run is over 10 s newer, because a cached row starts at its newest version.
- Each source steps through a key's versions, and seeks only after eight. Before, eight steps of the whole heap were followed by a seek of every run.
- Blocks of 64 versions have their oldest timestamp in memory. After 16 newer versions in a row, a source skips the blocks that are all newer, in either direction.
  They are not stored, which needs no format, and costs the old speed for the sorted runs from before a restart.
- Appends go straight to the base, so the last checkpoint's series there have blocks too. They hold only until the next change of the layers, which may add an older key within a series.
  My first version kept them in the set of layers, which the adoption of a snapshot copies. That would have hidden its rows.

**A scan that has skipped something records no gap**, because a gap must also hold for later reads. Skipping each newer part of the write buffer at once would thus have ended the gaps of all scans 3 s in the past, which is why a source first passes 16 versions.

## What stands in the way of 5 µs

A key may exist only in an old sorted run, so a scan reads all older runs: 75 versions per row here, or 21 KB. `BenchmarkScanOfLongHistory` has fewer, larger runs, and takes 17 µs per row, of which 40% are reads of blocks.

| Step | Per row, in a node, one run each on a busy machine |
|---|---|
| Skip the newer runs, and step before a seek | 39 µs |
| Blocks of 4 KiB instead of 16, and a deeper level 0, for [other reasons](write-amplification.md) | 54 and 63 µs |
| No search of each newer level for a range deletion, where a scan has one level. It was 23% of the profile | 42 µs |

The cost follows the number of older runs. One run of the same load on starved processors ended with 18 sorted runs, just after a join, and took 12 µs.
Reading ahead from the third block on gained nothing in the benchmark (17.2 and 17.4 µs against 18.0 and 16.7), so I dropped it.

I did not build periodic full images. They put a version into two layers, which merges, sizes and watches would all have to ignore.
A cheaper design writes two sorted runs in each join: the newest version of each key, and the rest, with the timestamp from which all of that is overwritten. A later read skips the second.
I estimate 9 µs for that, because the run that contains the read's timestamp still costs a block per row.

## Independent test

An independent tester (a model) found no wrong row.

- **Fixed:** if all series of the last checkpoint were newer than a reverse scan, the search for its last keys ended there, and the scan held all rows of its range in memory, whatever its limit. `TestLastKeysContinueBelowANewerSeriesOfTheBase` failed before.
- The models of `history` and `mvcc` passed 400 runs each, and the simulation 200 seeds, with blocks of one version and a skip at every newer one. With the real constants, their keys are too few to reach a skip.
- One real node took appends, overwrites, deletions, deleted intervals, TTLs and commits on 316,000 keys, through splits, four kills, an upgrade from release 0.6, a return to it and a second upgrade. 1,350 scans in both directions and counts, at past timestamps, agreed with a model.
- `TestScanSeeksPastManyVersions` allows 45 moves instead of 32, which still fails for a scan that steps through its versions.

[Block files](block-files.md) have since replaced the tables of sorted runs, and store their timestamp bounds.
