# The read path

The ring and the jumps that this entry describes were later [replaced](row-cache.md).

A whole follower point read has a budget of about 2 µs of CPU, and a 100-row scan 30 µs. With all blocks cached, Pebble alone
takes 8 to 30 µs for a point read. The roofline of an in-memory read is two dependent memory misses (index, then row),
about 0.4 µs each on these machines, and that of a scan is copying 33 KB.

Figures are from `go test ./internal/mvcc -run '^$' -bench ...`: 1 M keys of 19 bytes with 256-byte values, a cache of twice
the data, the copy into a reply included. Each cell is the range of three runs unless stated. "Shared" is a 32-core AMD EPYC
virtual machine at a load average of 18 to 26, and the default is an 8-core one that ran up to four of these benchmarks at a time.

## Structure

The heap prototypes (20d4809, removed in 6dc9665) have no eviction, fills or history, so their times are lower bounds.
Shared machine, µs; the ring is as first written, with a cache of 1.5 times the data.

| Structure | Zipf | Uniform | Zipf, 4 threads, per read | CPU of one Go collection | Scans |
|---|---|---|---|---|---|
| Pebble alone | 11.1–12.9 | 13.0–16.6 | 2.1–2.3 | | yes |
| B-tree of rows under one read-write lock | 2.6–2.9 | 3.8–4.1 | 0.62–0.76 | 205–208 ms | yes |
| 256 Go maps with read-write locks | 0.70–0.78 | 0.68–1.19 | 0.17–0.18 | 807–851 ms | no |
| **Hash table over a ring outside the heap** | 0.66–1.06 | 0.74–0.88 | 0.12–0.13 | rows are not on the heap | by key runs |

An ordered structure alone misses the budget. Maps are as fast as the ring for one reader, but each collection marks every
row. So point reads use a hash table, and order is a second, separate cache: *runs*, lists of up to 256 keys in a small
B-tree. An overwrite touches only the hash table. A write that may create a key removes the one run that omits it.

Both kinds of record live in one ring, which gives one budget for values of any size. Addresses never repeat, so eviction
leaves links to old versions alone, and a row can be evicted without touching its bucket. Readers pin the ring with a
per-processor counter. The writer never waits for them: if memory cannot be reused yet, it drops the row instead of extending it.

## Result

| µs | Pebble alone | Cache | Cache, 13 M keys (one run) |
|---|---|---|---|
| Point read, Zipf 0.99 | 7.8–19.2 | 0.39–0.57 | 0.75 |
| Point read, uniform | 12.5–32.9 | 0.69–0.82 | 1.05 |
| Absent key, uniform | 2.2–3.9 | 1.6–2.3 | 2.9 |
| 32 keys | 149–434 | 9.3–12.3 | 10.7 |
| Scan of 100 rows | 32–58 | 16.6–17.8 | 20.6 |
| Zipf read 3 s back, with a twelfth of a write | | 0.87–1.22 | |
| Added to a write with a full ring, alone / in commits of 16 | | 0.70–0.90 / 0.50–0.76 | |

Each part, removed by itself:

| Without | Measure | With | Without it |
|---|---|---|---|
| Skew-binary jumps between versions | Read 3 s back at 40,000 writes/s | 0.87–1.22 µs | 2.6–4.3 µs; 31% go to Pebble |
| Overlapping 16 lookups | 32 keys / scan | 9.3–12.3 / 16.6–17.8 µs | 15.6–17.9 / 28.0–29.2 µs |
| Read-ahead until the ring first fills | First million uniform reads | 1.9–4.2 s, 14,169 misses | 5.5–6.7 s, 707,992 misses |
| `MADV_HUGEPAGE` | Uniform point read | 0.69–0.82 µs | 0.88–1.01 µs |

With data ten times the budget (shared machine), Zipf reads hit 73% and take 2.6–2.8 µs, uniform reads take 7.2–7.9 µs,
and uniform scans 46–48 µs against 42–47 µs for Pebble alone.

## Wrong guesses and misses

- Filling on every scan miss made scans of data that does not fit three times slower than no cache (155 µs against 46, one run each).
  A full cache now lets one scan in eight fill it; spans that are scanned repeatedly still get in.
- The first reserve for relocation took a quarter of a small cache. Shrinking it raised the hit rate above from 70 to 73%.
- Huge pages were expected to halve a read. They save about 15%.
- Absent keys are barely faster than Pebble's bloom filters, because they descend the run tree. Keeping 24 bytes of each key in the
  tree made no difference beyond the noise between runs. A write to a key without a row pays the same descent.
- A write costs more than its two misses: it also reads the version that its jump targets, and relocates live rows.
  Relocation's bucket misses were 35% of the profile until they were overlapped too.
- Writes of keys that were never read are not cached. The engine may hold newer versions during a replay, and an import would evict the working set.
- `ClearSpan` walks the span's keys on the writer's thread to remove their rows. A list of cleared spans would make that constant,
  but every read of an older row would have to search the list.

Read-ahead has since moved to the background, and writes now fill a cache that has room; see [wide inputs](wide-inputs.md).

## Agreement with the engine

A fill reads the engine without a lock. It is discarded if a commit touched its key's hash stripe since its view was opened,
and a run is cut short at any key that a commit may have created. Three tests check this: a model of all operations with
caches from 4 KiB, the same with commits forced into the middle of fills and the reverse, and concurrent readers against an uncached store.
Removing each of 13 defences in turn, those tests caught 8. The other five (a snapshot during a run fill, both effects of collecting a
tombstone, and both of clearing the whole cache) now have tests of their own, which catch them.

## Cheaper scans

A warm 100-row scan cost a node 43 to 50 µs in a closed loop, about two thirds of it in this package, where a copy would take 3.

| Part of a scan | Cannot do without | Floor, µs |
|---|---|---|
| Finding the run and the first key | About 10 dependent misses | 3 |
| Reading the rows and copying them into the reply | 500 cache lines, mostly adjacent | 6 |
| The socket | Zeroing and filling 7 pages, and TCP on loopback | about 12 |
| A wake-up, divided among the scans that arrive together | | 0 to 30 |

The floors are estimates. A row is 284 bytes on the wire for 275 of key and value, so there is nothing to gain there, and replies reuse their buffer.

| Change, each against the one before | `BenchmarkRead` scan, µs | Node in a closed loop, µs | At 10,000 scans a second |
|---|---|---|---|
| Before | 29.7, 30.7, 30.4 | 43, 50 | 72, 76 |
| Prefetch instructions for the key list and for whole rows, 128 lookups together | 18.2, 14.3, 16.4 | 39, 37 | 65, 59 |
| The same, in a second series | 15.7, 13.7, 15.3 | 41, 40, 48 | 64, 62, 62 |
| **A hint per listed key** | 8.8, 11.6, 9.3 | 34, 31, 34 | 53, 57, 51 |

A hint is the address at which a scan last found the key's row. If that record is still live, it is the newest version, so the scan needs no hash, bucket or key comparison.
Writers never touch hints. They cost 8 bytes per key, and are the only part of a record besides its flags that readers write.
The first change also took a get of 32 keys from 14.5–17.7 to 6.8–9.0 µs. With prefetch instructions for the replica too, and groups of 32 instead of 16,
a point read over 83,000 replicas went from 0.89, 0.74 and 0.82 µs to 0.55, 0.62 and 0.64 (`BenchmarkReadManyReplicas`).

**The closed-loop "regression" from 14,400 to 8,270 scans per CPU-second was not the client's limit on scans.** That limit starts at 1,024,000 rows in flight, the benchmark has 204,800,
and a refusal would have counted as a failure. The closed loop is the comparison's first run of scans, and puts cache rows but no runs. In one comparison it cost 126 µs per scan,
and the later runs, at lower rates, 98, 90, 78, 70 and 60: the cache was still warming after half a minute.

A scan's miss loaded one run, up to the next cached one, which left many gaps. It now loads up to eight. µs per scan at 8,000 a second, in three consecutive periods of 4 s after the load:

| Runs per miss | First | Second | Third |
|---|---|---|---|
| 1 | 141, 143, 113 | 88, 88, 70 | 70, 69, 55 |
| **8** | 83, 81, 78 | 45, 55, 52 | 45, 53, 53 |

With all of this, one closed loop cost 26 µs per scan. At 8,000 a second the cache is 26% of a node's time, the write system call 32%, and the wake-up with its reads 34%.
Only larger batches would lower that further, and they would need an added wait.

Beside etcd, with one core per node on eight, two quiet runs gave 6.3 and 5.4 times: 48 and 51 µs against 304 and 276. The target of 10 is missed.
The second ran at 13,284 scans a second with a p99 of only 0.7 ms, so its search stopped early, probably because its first step met a cache that was still warming.

The hints had one bug, which the race detector found after they had landed: relocation copied a run, and then cleared the hints, while scans stored them. It now skips them.
