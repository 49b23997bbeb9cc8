# Write amplification at a terabyte

## The problem

An independent tester (a model) emulated a node of 1 TB at 12,000 writes a second. It wrote 12.3 bytes per byte of skewed writes, 16.4 for uniform ones, and 21.3 for values of 256 bytes: 13 to 17 TB a day.
Compactions were 8 to 16 of that, because each merge was 0.7% of the data and then passed five levels. Joins added 1, because 128 MiB checkpoints made too many sorted runs.
The tester's prototypes of blob files, a value log and our own files were no better than retuned Pebble, whose trial patch reached 5.1, 7.3 and 7.8.

## Method

*Emulated* means one real node with 1.5 to 2 GB in tmpfs, whose write buffer, first level and retention are divided by 500 to 670, with tables of 1 MB. Pebble's two constant limits on a level 0 compaction are scaled too.
Skewed writes are 80% overwrites of a scattered 3% of the rows, 10% uniform overwrites and 10% inserts. Each figure is one run, over one turnover of the data after half of one.
*Engine only* ingests merges of 1.2% straight into the engine, with 1.2 GB, over 1.3 turnovers.

## What the trial patch did not cover

**A first level of fixed size is wrong for most sizes of data.** Data just above it takes twice its space, and Pebble cannot change the option while it is open.
So the engine itself compacts, in key order, whatever the upper levels hold beyond 36% of the last one, or beyond half of the free space.

**Old directories have levels 1 to 4.** Pebble compacts level 0 into the highest level that has a table, and lets each grow beyond the first level's size. The tester saw 2.25 times the space.

| Option | Why not |
|---|---|
| Compact everything before the node serves | Half an hour or more at a terabyte, and scratch space for a whole level |
| Keep the old options while such levels exist | They refill those levels forever |
| Rewrite the base once, in key order | It takes hours, in which level 0 refills level 1 behind it |
| **Compact one key of the highest table, repeatedly** | Chosen. Each step takes one table per level, is atomic, and needs no record of progress. The bound of 36% holds meanwhile |

I upgraded 800 MB of release 0.6 with 250 MB free, killed the node four times in its first seconds, and went back to 0.6. A scan had the same checksum at each step.
With so little space, the node rewrote slices instead of compacting, which shrank the upper levels from 161 to 114 MB and left level 4 in use.

**The tables must end at the same keys for any keys.** The trial parsed the benchmark's. Range boundaries chosen by a hash need a probability that depends on the ranges' size.
A merge's table now ends where the next table of the oldest sublevel starts, or else after 48 tables of the last level. That also bounds the compaction of a tiny merge.

**Without the trigger on the number of files**, tables of ascending keys would add sublevels without end, so the engine compacts them from 28 sublevels on.

**A deletion's size is unknown**, and 1% of the data must still be freed in time. Counting each at the largest value would merge early from 10,000 deletions on.
Each sorted run instead keeps a sample of its keys in memory, which is looked up once it has expired. The sample can miss a few huge rows among many small ones.

## Choosing the sizes

Engine only, bytes compacted per byte written:

| Depth of level 0 | First level | Bound on the upper levels | Writes | Compacted | Peak space |
|---|---|---|---|---|---|
| 12 | 6% | None | Uniform | 5.48 | 1.22 |
| 12 | 13.7% | None | Uniform | 4.22 | 1.30 |
| 12 | 13.7% | 33% | Uniform | 4.26 | 1.29 |
| 12 | 80% | 33% | Uniform | 5.17 | 1.37 |
| 12 | 13.7% | 33% | Skewed | 2.28 | 1.19 |
| 18 | 13.7% | None | Uniform | 3.55 | 1.37 |

I chose 16. Each further sublevel costs a miss one filter, and a scan one block.

The write buffer is at most 512 MiB, where the trial had 2 GiB and took 15 s to restart. With 450 MB in it, the first strong read after a SIGKILL took 2.1 s, twice.
But ten minutes are then 14 sorted runs, so a merge must start at 1.1% of the data to avoid joins. A buffer of 1 GiB should save about 0.7, which I computed, for twice the restart.

## Results

Emulated at 1 TB: the total for skewed, uniform and 256-byte writes.

| Build | Total | Joins | Compactions | Peak space |
|---|---|---|---|---|
| Release 0.6, by the tester | 12.3, 16.4, 21.3 | 1.3, 1.1, 1.3 | 7.8, 12.0, 16.4 | 1.15, 1.21, 1.20 |
| Depth 12, scaled retention | 6.2, 8.5, not run | 0.8, 0.8 | 2.2, 4.4 | 1.25, 1.37 |
| Depth 16, shorter retention; stopped early | About 6.5, 8.5, 10.8 | 0.1 | About 3, 5, 7 | 1.22, 1.32, 1.30 |
| **Depth 16, and a limit of 40 sorted runs** | **5.5, 7.5, 8.6** | 0 | 2.2, 4.1, 5.0 | 1.26, 1.36, 1.38 |
| Target | 5, 7, 7.5 | | | 1.5 |

The second and third rows misled me. The collection threshold lags by about 4 s, which is not scaled, so the emulated node had 23 or more unexpired sorted runs where a real one has 14 or 15.
It joined them, or merged at 0.7%. The last row raises the limit from 32 to make up for that. At 256 bytes a real node has only 4, so that figure is still too high.
The log's 1.3 to 1.4 includes the padding of small syncs at the emulation's 5,000 writes a second; it was 1.18 at 8,000. **The targets are missed by 0.5 to 1.1.**

Unscaled, with 2.75 GB, `--memory 512MiB` and a retention of 5 s, one run wrote 6.0 where release 0.6 wrote 10.9 and 11.7, in 1.43 times the space.
Its 170 s still include the growth of the first level, so I expect about 7.5 in a steady state.

`benchmarks/slice`, three alternating runs of 20 s after 35 s, before and after all of this, the [pacing](background-pacing.md#yielding-to-the-log), filters of 14 and 16 bits, and blocks of 4 KiB in sorted runs:

| | Before | After |
|---|---|---|
| Reads per CPU-second | 26,600, 25,000, 23,800 | 28,200, 28,800, 28,700 |
| Read p99, ms | 150, 171, 343 | 22, 62, 72 |
| Disk MB/s read | 826, 926, 825 | 655, 503, 540 |
| Disk MB/s written | 450, 515, 430 | 530, 374, 420 |

## What is left

- Merges stay small, and compactions frequent, on a node that gets a range tombstone or a fence in every retention period.
- Each checkpoint adds a sublevel above the request records. So every 16 checkpoints rewrite those in the first level, or all of them on a node without one. I did not measure writes with a `request_id`.
- No unscaled node above 2.75 GB was measured, and none with steady deletions or TTLs.

## Independent test

An independent tester (a model) found no loss.

- **Fixed:** the schedule took the share of the expiry index that was due for the share of the data. Five large rows with 5% of the data, among small ones with a TTL, waited four hours at a retention of ten minutes.
  Each estimate now counts the entries that have become due since the last, and samples their rows.
- **Fixed:** the scenario `light-writes` failed, because it saw no expiry. It now deletes an empty interval to cause them, and read 6 MiB in six, within its unchanged limit of 24.
- **Open:** 6 MB of appended rows that had expired kept their space on a node of 210 MB, because their table also had scattered overwrites. Release 0.6 freed them only with a later compaction too, but merges are now rarer, and level 0 is deeper.
- At a retention of 10 s and under light writes with a `request_id`, 3% of the rows freed their space 20 s after their deletion, 28 s after a `delete-range`, and about 12 s after a short TTL. The size was sampled every 4 s, and the threshold lags by about 4 s.
- 130 s of appends with steady deletions and TTLs left 391 MB, against 392 MB with release 0.6, at a peak memory of 338 and 331 MiB of 512. The node wrote 3.6 times its log, and rewrites were 42% of that.
- A restart with 458 MB in the write buffer took 2.2 and 4.6 s on a busy machine. With `--memory` lowered from 16 GiB to 256 MiB, it took 648 MiB.
- `TestRowsStayVisibleDuringRewrite` calls the rewrite itself, and `uncached-rows` counts its rewrites, so both still reach their case.
  `TestSublevelsOfAscendingKeysAreCompacted` no longer asserts that the sublevels first became many; its mutation shows that they do.

- 150,000 rows from commits 2d09ae0a, 27f54bb7 and 9720c0a7, with 100, 260 and 20 MiB free, were equal to a model after six kills of the new binary, after 40,000 deletions, and after a return to the old binary.
- The scenarios `random`, `uncached-rows`, `merges`, `corruption`, `collected-scan`, `retention`, `hot-key`, `ascending-local` and `split-by-size` passed once each, and the storage packages under the race detector before the estimate changed.

Not tried: any node above 500 MB, a slow disk, a limit of the container that falls while the node runs, and watches or backups during a postponed merge.

## Expiries that kept out the joins

One of 14,000 new seeds (930011776) refused writes for over 5 s. Under a hold, an old version in a newer sorted run made an expiry due at each turn, although it had no input.
Release 0.6 went on to a join in the same call. The new maintainer first measured the base in the background, and by then the next expiry was due, so the sorted runs passed their limit.
A join now follows that measurement directly. The seed had a retention of 200 ms; with the default, the pause between two expiries leaves time for joins. `TestExpiriesWithoutAnInputLeaveTimeForJoins` failed before.

## A write buffer of 1 GiB

A stopping node now writes a checkpoint, so only a crash pays for a longer replay. With 1 GiB, a merge reaches its 48th of a terabyte before the limit on sorted runs forces it.
The emulation ran at 8,000 writes a second, or 16,000 for 256 bytes, with a limit of 48 sorted runs for its unscaled lag. It also had [block files](block-files.md), and its log had less padding. Each figure is one run.

| Bound on the upper levels | Total: skewed, uniform, 256 bytes | Compactions | Peak space |
|---|---|---|---|
| 36% | 4.3, 5.8, 6.4 | 1.3, 2.5, 2.8 | 1.35, 1.51, 1.53 |
| **32%** | 4.4, 6.1, 7.0 | 1.4, 2.8, 3.5 | 1.32, 1.51, 1.48 |
| The same, with the changes for [bulk loads](bulk-loads.md#many-clients) | 4.4, 6.3, 7.0 | 1.4, 3.0, 3.5 | 1.35, 1.51, 1.57 |

I had computed a gain of 0.7. It is 1.1 to 1.6, but I ran no control with 512 MiB and the same limit, so part of it may be the emulation's.
The peak includes up to 61 sorted runs, where a real node has about 30, which I estimate adds 0.03 to 0.06. **As measured, the peak misses its target of 1.5.** Nodes below 32 GiB of memory or 512 GiB of disk have a smaller buffer, and gain less or nothing.

An independent tester (a model) ran the controls, once each, on busy cores. The gain is not the emulation's:

| Build | Emulation | Total: uniform, 256 bytes | Peak space |
|---|---|---|---|
| Before these changes, 512 MiB | The former: 5,000 writes a second, 40 sorted runs | 7.5, 8.6 (above) | 1.36, 1.38 |
| The same | The new one | 7.8, 9.4 | 1.50, 1.36 |
| Now, 1 GiB | The former | 6.2, not run | 1.57 |
| The same | The new one | 6.3, 7.0 (above) | 1.51, 1.57 |

Skewed writes had no control. The new emulation is harder on the smaller buffer, which joined 0.6 bytes per byte of uniform writes in it, so the first row remains the fair baseline.

## An unscaled node

One node with `--memory 1GiB` and a retention of 20 s held 10 M rows of 1,000 bytes, on three cores of an overloaded machine. It took 12,000 uniform writes a second: 90% puts, 5% deletions, and 5% puts with a TTL of a minute.
So each merge is a 40th of the data, as at a terabyte. Each figure covers three minutes, after six to nine of warm-up. No answer was wrong. At the end, 9.3 of the 10.2 GB were live.

| Build | Bytes per byte | Peak space, GB |
|---|---|---|
| Before | 7.5, 7.1, 7.3, 7.4 | 17.1, 17.4, 15.7, 17.0 |
| Tables of merges cover a 64th of the last level, and a compaction at most a 16th | 5.3 and 6.0, still in the warm-up | 17.3, 15.8 |
| No compaction for space while readers keep that much; a merge is urgent while compactions are | 7.0, 6.7, 7.2, 6.6, 7.0, 7.1 | 15.1, 14.2, 13.8, 13.9, 13.7, 13.3 |

The bytes confirm the emulation. **The peak did not**, and my first explanation was wrong. I took 4 GB that came and went within 30 s for the scratch space of one compaction.
The manifest showed hundreds of small ones. A slice of a merge keeps its view, and so every table that they replace. That made them urgent, and their time came out of the merge's share, so it crawled and kept more.
A full-size node had filled its disk in the same way. I did not measure the last row without the second.

With both changes, the emulated terabyte writes 4.8, 6.0 and 6.8 bytes per byte, at peaks of 1.34, 1.47 and 1.45. The node of 2.75 GB writes 6.4.
In two periods, 62,000 and 16,000 of 2.2 M writes failed, the latter with `overloaded`. The machine then had three runnable threads per core, and I did not trace them.
An independent tester (a model) could not reproduce that. It repeated the workload with 1.5 and 4.5 GB, on three cores, at times beside up to 24 busy loops, and none of 5.7 M writes failed.
Its builds had the fix of [canceled compactions](bugs/rewrites-cancel-compactions.md), and the larger run was in tmpfs.

The search for deleted spans took 10% of that node's CPU time: each check estimated the size of the span of every table with a deletion, which reads the tables at its ends. At a terabyte that would have taken a whole core.
Bounds from the tables' metadata left 7%. Keeping each size until its tables change leaves 1.5%. Compactions now take 23 to 36% of that node, merges 9% and checkpoints 6%.

| Rows, just after their load | 1 M | 3 M | 10 M |
|---|---|---|---|
| Peak resident memory so far, MiB; indexes, MB | 840; 2.0 | 840; 6.2 | 840; 20.5 |
| From a SIGKILL, without the page cache, to the first strong read, two runs | 2.1, 2.3 s | 2.2, 1.8 s | 1.1, 1.5 s |
| CPU per uniform get at 8,000 a second, with the page cache evicted twice a second, two runs | 50, 46 µs | 76, 88 µs | 120, 84 µs |
| The share of those that missed the read cache | 55% | 93% | 93% |

Those times include the connection and all wake-ups at a low rate, on shared cores, so they show only that a miss costs 80 to 130 µs there at each size.
After 30 minutes of the steady load, the node had peaked at 900 MiB, answered 0.9 s after a SIGKILL, and took 133 µs per such get.
