# Short scans from the disk

## The problem

On servers with 11 GB each and a budget of 3 GiB, a scan of 100 rows of 1,000 bytes cost 1.6 ms of CPU time. One percent of scans and one of 32-key gets halved the reads per CPU-second.
The profiles showed one `preadv2` per block of the base (28%), seeks in each layer (25%), Pebble's iterator (12%) and searches of the levels and indexes for each row and block (8%).
The limit is one request per layer, and two copies of the rows.

`BenchmarkReadsFromDisk` reproduces it in storage alone: 400,000 rows in three levels of the base, 12 sorted runs, a cache of 16 MiB, and files that are evicted before each batch of four reads.
It repeats attempts as the data service does. A scan took 3.4 attempts and read 464 KB for 100 KB of rows, because:

- Only the oldest level read ahead, by at most 56 KiB. Bytes that an attempt had prefetched into the page cache were read back block by block.
- A newer level that held most rows of a span went to Pebble's iterator after 16 blocks.
- Each sorted run read 32 KiB, of which it needed one block.
- A reverse scan needed Pebble's `SeekLT`, and so a thread.

## The design

The resident indexes of the base give the key at which a scan probably ends (`EstimateKeyAt`). **The scan ends its cursor's span there**, and continues with a new cursor if rows are missing.
Every layer already stops at the end of its span, so each requests its blocks in the first attempt and needs no others. The estimate affects only the cost.
After two such parts the span is left whole, because only then does a scan pass a long series of absent keys unread.

A reverse scan estimates the start of its first two windows alike, and searches only the layers above the base. If those block, it requests the probable window too.

## Measurements

The machine had a load of 85 on 32 cores, so CPU times are high and vary by a fifth. Attempts and bytes vary by 1%. The middle rows are single runs.

| Scan of 100 rows | Attempts | KB read | CPU µs | Share that ends on a thread |
|---|---|---|---|---|
| Before | 3.37 | 464 | 791, 721, 839 | 10% |
| Reads sized by the estimate in all layers; cached searches per row and block; pools by size | 3.49 | 243 | 813 | 11% |
| **The span ends at the estimate** | 2.01 | 191 | 406, 460, 475 | 1% |

| Scan of 10 rows | Attempts | KB read | CPU µs | Share that ends on a thread |
|---|---|---|---|---|
| Ascending, before | 2.88 | 125 | 473, 470, 499 | 3% |
| **Ascending** | 1.97 | 87 | 345, 328, 308 | 0.1% |
| Reverse, before | 1.98 | 187 | 3,120, 3,731, 3,651 | 98% |
| Reverse, with an estimated window | 3.29 | 111 | 816 | 2% |
| **Reverse, which also requests that window at once** | 1.98 | 114 | 598, 551, 562 | 0.4% |

My first design only sized the reads by the estimate. It halved the bytes and saved no attempt: a merge moves each sorted run to its next key, which is in the next block for one run in eight,
even if that key is far beyond the scan. Each such block showed in an attempt of its own. Ending the span removed that, and the code that passed the estimate to each layer.

Three real nodes gain less (`benchmarks/slice`, 256 MiB, three shared cores, alternating, no violation in either):

| Variant | Reads per CPU-second before | After |
|---|---|---|
| `scans`, 1,500 a second over 400,000 rows. The caches leave a third of the bytes to the disk | 1,965, 2,013, 1,740 (9% steal) | 2,299, 2,166, 2,564 |
| `mixed`, 5,625 a second, during the merge of the load. Scans take under a tenth of the CPU time | 4,596, 4,318 | 4,214, 4,191 |

So `mixed` shows no gain, and may have lost a few percent. The full size was not measured again.

## What is left

- The limit of 100 to 200 µs is missed. A scan makes 15 requests here, of which 14 fetch one block of a layer that often has no row in the span. Submitting them is about a third of its time. Skipping them needs a filter for spans.
- One read in 16 samples the page cache, and notifies the disk by itself. With 15 layers, most scans have one.
- With many sorted runs, searching their intervals is 30% of a scan's time in storage, in each attempt.
- Rows that are only in sorted runs give no estimate, since their indexes count no entries. Such a scan reads 32 KiB, and then three times as much in each attempt.
- A get of 32 uncached keys takes three attempts and 28 µs per key, as before. Probably one of its keys usually matches a filter falsely, and each attempt repeats the keys that the cache has not admitted.

## Independent test

An independent tester (a model) compared 650,000 pages of real nodes, and 6,000 counts and aggregates, with a model of all versions. None differed.
One node had 256 MiB, with data from 9720c0a7 or from this build, and three had 512 MiB each. Their files were evicted ten times a second, during writes, merges and splits, and between restarts.
The scans ran in both directions, with cursors, on polled and other connections. The data had binary and 4 KiB keys, values of up to 1 MiB, TTLs, deleted intervals, and later inserts at prefixes of stored keys.
A node whose files were truncated stopped with an error, and returned no wrong row. In one of two runs that error was only `EOF`, without the file's name. Other I/O errors were not injected.

**The estimate counted stored bytes, but a reverse scan copies all rows of its window.** So compressible values made a window up to 20 times its limit. A descending estimate now counts the uncompressed size, by each table's mean ratio.
These are three alternating runs of 100 reverse scans of one compressible row of 1 MiB, by four callers, at 256 MiB on a busy machine:

| Window | Median, ms | Answered `overloaded` | Peak resident memory, MiB |
|---|---|---|---|
| Exact, before the estimates | 26, 28, 31 | 0, 2, 0 | 227, 231, 222 |
| By stored bytes | 33, 44, 41 | 3, 5, 3 | 243, 262, 250 |
| **By uncompressed bytes** | 23, 24, 20 | 2, 2, 1 | 224, 213, 216 |

Before that fix, the saturated node of the model's run refused 45 of 107,000 reads, against 8 of 102,000 without estimates, in one run each.
