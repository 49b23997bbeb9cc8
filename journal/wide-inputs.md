# Inputs that nobody had tuned to

**Problem.** All speed work had used warm point reads of 256-byte values. `go run ./benchmarks/inputs` was written to run other shapes,
each alone, so that the server's CPU time can be divided by its requests and rows. Its first run found two collapses,
a cold cache and long scans. Reading the code with the same inputs in mind found four more.

Figures are from 8-core virtual machines, old and new alternating, three runs each. Cluster runs have three nodes and 1 M keys in 1,000 ranges.

## A cold cache

At 50,000 uniform reads a second, a cold cluster served 829 in the first run. Read-ahead had been chosen by its total time, a third of
that of single misses. But each miss loaded 256 rows on the connection's goroutine, so a connection served a few thousand reads a second until
the cache was warm, and its client's retries did the rest.

| First 3 s after the load | Reads/s | Failed | p99, ms | CPU per read, µs |
|---|---|---|---|---|
| Read-ahead inside the miss | 3,324, 42,483, 7,556 | 92,554, 21,780, 75,699 | timeout | 1,412, 107, 555 |
| In one background task (923d376) | 49,976 to 49,994 | 0 | 8.4, 20, 28 | 70, 86, 85 |
| The same, in a second series | 49,990 to 49,997 | 0 | 6.7, 17, 7.5 | 82, 87, 90 |
| **And puts add rows until the cache first fills** (7c4504c) | 49,994 to 49,995 | 0 | 1.3, 1.2, 6.7 | 34, 36, 43 |

The load itself took 3.5 to 3.7 s without the last change, and 3.9 to 4.1 s with it.

A row must start at its key's newest version, and a replayed write need not be that. The store therefore calls `PutNewest` only for entries above
a replica's last index at recovery. A bound on the timestamps in the engine would have kept this inside `mvcc`, but must be stored with every commit.
The hash table still dropped its first 131,072 rows when it expanded, because rehashing them would touch the whole new table at once, on the store's thread. A background task [now does both](full-scale.md#a-starved-nodes-return).

Short scans had a milder form of the same problem. Each loaded a run of only its own ten keys, inline, so warming took a fill per scan for a long time.
They now read Pebble and queue a read-ahead (3e71725). Seconds 2 to 5 after the load, and then seconds 7 to 10:

| | p99 before, ms | After | CPU per scan before, µs | After |
|---|---|---|---|---|
| 25,000 scans of 10 rows a second | 7.6, 8.1, 8.6 | 1.2, 1.1, 0.77 | 105, 108, 109 | 85, 78, 69 |
| 10,000 scans of 100 rows | 7.9, 7.3, 8.0 | 0.94, 1.1, 0.79 | 225, 222, 247 | 124, 125, 109 |

## Long scans

A scan of 100,000 rows cost eight times as much per row as one of 10,000. I suspected the cache, but it was the client. It estimated the rows per
range from the first range of a page, of which it may have seen only the last few keys. It then asked up to 256 ranges, each for a 256th of
the page's bytes, and discarded everything after the first one that hit that limit. Shorter scans were saved by their end key.
Now the width grows by at most four times per wave, follows the fullest range of the last wave, and gives each range twice its share of bytes (c4d628d).

| Ten scans of 100,000 rows a second | Scans/s | p50, ms | CPU per row, µs |
|---|---|---|---|
| Before | 3.7, 3.3, 3.7 | 3,893, 4,055, 3,725 | 4.6, 6.4, 6.3 |
| After | 10, 10, 10 | 62, 60, 54 | 0.77, 0.76, 0.68 |

The price is one more round trip for a page that spans more than three ranges. These are the runs of the first two rows above; the cache was warm by then.

Following the fullest range underestimates the width whenever ranges differ, so a page ended in a series of ever smaller waves. At a leaseholder each takes a round trip to the farthest region, and
the audit saw a strong scan of 140 ranges take 2.02 s. The row limit now follows the mean range, and only the byte limit the fullest (257edbb).
Strong scans through HTTP in eu-west, on a demo of six nodes with 1,200 ranges and 2,000 keys; the median of five start keys. Three alternating runs agreed within 0.01 s.

| Limit | 30 | 232 | 1,000 |
|---|---|---|---|
| Before | 0.66 s | 0.96 s | 1.26 s |
| After | 0.60 s | 0.73 s | 1.05 s |

## Histories, queues and snapshots

`go test ./internal/mvcc -run '^$' -bench 'LongHistory|AfterCollection|Queue|ReplaceLargeSpan'`. The first three commits were timed together; each benchmark exercises one.

| Input | Cause | Before | After |
|---|---|---|---|
| Collecting 500,000 versions of a key (35dc319) | Each step of 8,192 began at the range's start, and passed all earlier steps' tombstones | 2.5–3.2 s | 0.32–0.35 s |
| A 100-row scan from Pebble after that (04bf893) | `Next` from the key's last version passed each tombstone. `NextPrefix` seeks | 7.9–9.1 ms | 0.06–0.08 ms |
| A snapshot of 300,000 small rows (6c912cd) | Above 524,288 replaced keys, old and new both counted, the cache was emptied | 281–298 ms, 0 of 1 M other rows kept | 221–290 ms, all kept |
| A queue behind 50,000 deleted keys: append, scan, delete (b3da9c0) | One run covered the deleted keys and the tail, so each append removed it. A run now covers at most 512 deleted keys | 11.3–13.4 ms | 0.11–0.12 ms |

`ClearSpan` still walks its keys on the store's thread. Removing each key from the cache instead of emptying it did not make the snapshot slower.

## Many replicas

With 83,000 replicas, a read follows five pointers before it reaches the cache: index, replica, view, descriptor, span keys.
`go test ./internal/store -run '^$' -bench ReadManyReplicas`, µs per read of a random replica, in batches of 16:

| Index | Alone | With the chain prefetched for the batch (c03ec24) |
|---|---|---|
| `sync.Map` | 2.26, 2.08, 2.48 | |
| Open addressing (not committed) | 1.42, 1.65, 1.88 | 0.45, 0.54, 0.58 |
| **Two-level array** (4ec6f8c) | 2.53, 2.23, 2.14 | 0.75, 0.68, 0.90 |

The last row is from a later series, so compare it only within itself. Overlapping the misses gained more than removing them. It helps only a connection that has several requests waiting.

## One timestamp for many ranges

The first page of a strong or bounded scan sent a read without rows to every range of its interval, 16,384 per round trip. Over 250,000 ranges that took 1.2 s to more than the timeout.
The cursor fixes the timestamp for all pages, so every range must be covered before the first page returns. Options:

- *Ask one range per leaseholder*, because a node stamps from one clock. Rejected: it misses writes of nodes that have since died, restarted or given up the lease, and leases that the client's cache does not know.
- *Read at the oldest timestamp that the bound allows.* Rejected: a bounded read promises the newest.
- **Name up to 1,024 ranges, with their generations, in one request to a node.** The node makes the checks of a strong read for all of them in one step, or takes the lowest closed timestamp.
  It skips a range whose generation differs, whose lease it cannot vouch for, or that has a split in flight, and the client asks those separately. Writes in flight need no wait: they were stamped from the same clock.

`GET /v1/scan?limit=10` on one of nine nodes of an 8-core machine, ms. Each cell is the range of the three requests after the first, in three clusters, old and new alternately.

| 80,000 ranges | Per range | Per node |
|---|---|---|
| `max_staleness` | 194–439, 137–305, 119–238 | 46–68, 46–54, 35–56 |
| strong | 214–446, 170–272, 137–261 | 37–96, 56–107, 51–133 |
| The first strong request | 818, 724, 604 | 77, 63, 75 |

Over 250,000 ranges, in one cluster, the new code took 94 to 227 ms bounded and 84 to 99 ms strong. A gateway's first wide request also loads the directory, and took 1.07 s.
The new checks ran under random faults for 3,000 seeds, and each of six mutations of them is caught.

## Large values, and moving replicas

**The failed writes of 64 KiB values** are `overloaded`. They came back in both runs during which the host withheld about 40% of the CPU time (354 and 625 writes), and in none of seven with 25% or less.
In a profile, 56% of the store's thread went to page faults: each version is copied into cache memory that has never been touched. A background task now touches 4 to 8 MiB ahead (b5a23d9).

| 32 MB/s of writes | Before | After |
|---|---|---|
| Write p99, ms | 40, 177, 76 | 16, 37, 29 |
| Read p99, ms | 8.2, 16, 6.9 | 2.0, 6.1, 4.4 |
| CPU time withheld | 10, 25, 0% | 1, 7, 0% |

The last row favours the new code, except in the third pair. A node that is short of CPU still refuses such writes, as it should.

**The read tail while replicas move** follows the shortage of CPU. On eight cores, p99.9 was 124 to 288 ms with 29 to 43% withheld, and 30 to 61 ms in six runs with 0 to 20%. On 18 cores it was 7 ms (one run).
I found no sign of a regression, but did not run the old commit again. Two things stall, and these reads are only one second old, so a stall of 0.8 s reaches them:

- Installing a snapshot and destroying a replica clear a span on the store's thread. Stack samples of passes above 60 ms were mostly there: waiting for the previous commit, or walking the span on disk.
  It now walks once instead of twice (d638c6b). That made no measurable difference: p99.9 was 36, 61 and 48 ms before it and the change above, and 46, 30 and 46 after.
- Eight seconds after nodes join, all the lease moves that waited for them start at once. In most runs that second had the longest read, 230 to 470 ms, and writes of 0.5 to 3.2 s. In one, two handovers timed out.

## Not fixed

- **Clearing spans off the store's thread, and pacing the lease moves** after a node's warm-up.
- **Import into one range**: 62,000 rows/s with the demo's round trips and 118,000 without, in one run each, ending with about 50 ranges.
  The likely cause is that each split refuses the writes in flight, and the right half must hold an election. Letting a fresh range grow to 64 MiB would make
  that rarer, but snapshots that large do not fit the smallest memory budget. The false "epoch is not extended" did not recur in these runs.
- **Absent keys beyond memory** cost as much as present ones, because Pebble ignores the bloom filters of its last level by default.
  With them on, a microbenchmark showed no gain for absent keys (one run), and filters that exceed the block cache would slow every read. Left off.
- **Misses on the connection's goroutine.** From the operating system's page cache a miss took about 45 µs, about the cost of a thread's wake-up on these machines. A slow disk was not tested.
- **Strong reads** still wake the store's thread. Avoiding it means checking the lease and the clock from other threads, a change to the protocol.
