# Uncached reads

**Problem.** With 15 times more data than memory, a cache miss cost 34 times a hit. `pread` was a tenth of that.
The rest was Pebble: a merging iterator over every level, a table iterator per level, index and filter blocks that the data blocks
had evicted from the block cache, and a `calloc` through cgo for each block. Only 4,096 tables stayed open.

**Roofline.** A miss needs one `pread` of one 4 KiB block, its checksum, its decompression, and about 20 steps of binary search, half of which
miss the processor's cache. That is an estimated 5 µs, plus 2 µs for the request. An unaligned block of 4 KiB covers two pages, so the disk delivers 8 KB.

| Option | Result |
|---|---|
| A larger block cache | Rejected by reasoning: it holds the same rows as the read cache at a 15th of the density, and keeps the iterators' cost |
| Our own table format and levels | Rejected by reasoning: it needs a migration of terabytes, and our own compactions |
| Map the files into memory | Rejected by reasoning: a page fault blocks a thread without the Go scheduler knowing, and an I/O error is a signal |
| Blocks of 1 KiB, for 5 KB per read | Rejected by calculation: the indexes alone would take 1.3% of the data |
| Read Pebble's tables ourselves | Chosen |

**Design.** After each ingestion, excise and compaction, the engine publishes the list of tables together with an unpositioned Pebble iterator.
A read searches that list and a compact resident index per table, and reads the block into a pooled buffer. Whatever it cannot do, a clone of the
Pebble iterator repeats on the same content: a long scan, a table of the first release, an index that does not fit, a file that a compaction has deleted, or any error.
So Pebble alone still decides what is corrupt. The published state replaced the pool of idle iterators and the special state during a change.

A randomized test compares both paths with the in-memory engine through ingestions, range deletions, excises, compactions and crashes, with readers on outdated states.

**The reader by itself.** One node on 32 cores, 14 M rows of 256 bytes, `--memory 256MiB`, files in the page cache, closed loop, three alternating runs:

| | Pebble's iterator | Direct |
|---|---|---|
| CPU per uniform get | 102 to 155 µs | 27.5 to 28.3 µs |
| Gets a second | 46,000 to 69,000 | 641,000 to 664,000 |
| CPU per get of 32 keys | 3,700 to 4,800 µs | 890 to 910 µs |
| CPU per scan of 20 rows | 150 to 246 µs | 80 to 120 µs |

The direct reader kept 18 hardware threads busy there. Its profile: system calls 19%, Snappy 8%, searches 8%, the read cache's lookup 6%, allocation 6%, and opening a view 5%.
At 9.1 GB, indexes and filters took 44 MB.

**Smaller changes**, not measured separately:

- A read whose key was overwritten over 10 s later seeks its version, where it used to load 16 versions first.
- A scan of over 1,024 rows no longer adds rows to a full cache.
- Short scans had a goroutine each, and shared a gate of half the processors with exports, even while they waited for the disk. They now have workers like gets.
- The queue of misses stays per connection, with a limit of disk reads per node, because one queue for all would let one client make every other wait.
  It refuses by waiting time only once it has been non-empty for a second: a fixed limit would fail every get of many keys on a slow disk.

**What failed.** Measurements on a machine with 50% CPU steal varied between 31 and 59 µs for the same code, and were discarded.

## Growth with the data

**Problem.** At 25 GB a miss cost 22 to 25 µs, against 15 to 17 at 2 GB, and with 28,000 tables 27 to 33. With two processors, the p99 on cold files reached 0.9 s.
[The benchmarks](../docs/benchmarks.md#data-larger-than-memory) compare all changes together. The last column is what is known of each by itself.

| Cause | Change | Evidence |
|---|---|---|
| A binary search over two arrays per index misses the processor's cache at each step | A front-coded B-tree, whose inner nodes and then one leaf are prefetched | Indexes and filters of 25 GB fell from 119 to 85 MB |
| Each lookup searched every level again, for range deletions | The first pass notes whether there are any | 4% of a profile |
| Three lookups in the read cache, and a newly allocated cursor | Two lookups, and a pooled cursor | The connection's goroutine fell from 10 to 8% of a profile, and opening a view from 6 to 3% |
| A read of a table beyond the descriptor limit went through `os.Open` | Four system calls in all | At 28,000 tables, the excess over 2 GB fell from about 14 to 7 µs |
| A thread in `pread` keeps its processor until the runtime's monitor notices | `RWF_NOWAIT` first, and then a read that hands the processor over | The cold p99 with two processors |
| A block covers two pages | `O_DIRECT` for files that keep missing the page cache | The disk bytes |
| An old read fetched the newest version, only to find it too new to cache | The filters of the newer sorted runs decide that | One block of 16 KiB less per read |
| Each compaction listed all tables | A pause in proportion to their number | It was 37% of a profile at 30,000 tables. Not measured afterwards |
| The search for wasted space compared all pairs of tables, and listed all tables to get the properties of one | A sweep in key order, and reading the properties from the file | Found by reading. Not measured |

**Disk bytes.** Aligned blocks would be best, but Pebble's compactions cannot pad them. Smaller blocks multiply the index and compress worse. Always using `O_DIRECT` would give up
the page cache where it holds the data. So each file decides by its own hit rate. With sectors of 512 bytes, the calculated floor is 4.8 KB: seven reads of 4.4 KB, and one of 7.9 that probes the page cache.
Each file's first 32 misses use the page cache, which the benchmark's periods of 5 s include. On one node, three successive periods of 10 s gave 5.7, 4.7 and 5.0 KB.
At first one hit ended the bypass. That gained nothing on a busy machine, probably because a preempted `RWF_NOWAIT` finds its own read complete.
The price, by calculation: an empty page cache that could hold everything takes up to twice as many disk reads to fill.

**What failed.** Prefetching the Bloom filters' lines and the index for all levels before the first probe: 7.8, 7.2 and 7.6 µs per lookup in the engine, against 7.9, 7.2 and 7.8.
Nodes of 8 or 16 keys instead of 32 were within the noise, at 150 to 380 ns per cached search.

### What remains

At 10 GB on a busy Xeon, reading, verifying and decompressing a random block takes 4.7 to 4.9 µs by itself, a lookup in the engine's six levels 7.2 to 7.9 µs, and a whole miss 14 to 17 µs.
The profile at 25 GB is flat: `preadv2` 22%, searches of levels and indexes 15%, Snappy and the checksum 7%, the read cache's lookups 7% and its fill 5%, replies 6%, and filters 5%.
What still grows is more levels, and misses of the processor's cache, in the kernel's tree of pages too. Both grow at most with the logarithm of the data.
A get of 32 uniform keys is 32 requests to different ranges, so 300 µs would need 9.4 µs for each.

A miss that reaches the disk costs ten times as much in these virtual machines. At 10,000 a second, switching and waking threads is 37% of that, and notifying the virtual disk 8%.
Submitting a group's reads together through io_uring could share both, but needs a lookup that can be suspended. It was not tried.
