# The distance to twice Valkey

This continues [rounds of writes](write-rounds.md). The targets were twice Valkey's reads per CPU-second with batches and with shared clients, 1.1 times with 512 separate clients, and 700,000 puts a second on one node.
**The first three are missed, and the last is met in half of the runs.**

## Where the time goes

One `perf` profile of each shape of `benchmarks/stores`, with writes, 200,000 rows and three nodes on one core each, beside a busy machine. In µs per read.
They are from builds without a release profile. Each covers the first half of its run, in which the read cache still grows.

| Stage | `batched` | `shared` | `separate` |
|---|---|---|---|
| Reads, without sockets | 0.42 | 0.45 | 1.8 |
| The clients' sockets | 0.21 | 0.42 | 15.9 |
| Decoding and answering writes | 0.03 | 0.05 | 0.3 |
| The store's thread: Raft, the apply and the write buffer | 0.71 | 0.91 | 2.0 |
| Updating the read cache | 0.08 | 0.09 | 0.2 |
| The peers' sockets | 0.07 | 0.16 | 0.7 |
| Writing the log | 0.09 | 0.18 | 1.0 |
| Flushes and merges | 0.18 | 0.18 | 0.5 |
| Page faults | 0.15 | 0.16 | 0.3 |
| Sleeping and waking | 0.05 | 0.26 | 0.9 |
| The collector and the rest | 0.07 | 0.13 | 2.4 |
| **Total** | **2.05** | **2.99** | **26.0** |
| Valkey in the same run | 2.27 | 2.76 | 18.7 |
| **The target allows** | **1.14** | **1.38** | **17.0** |

By calculation from that table, the ratio to Valkey would be:

| If these took no time | `batched` | `shared` | `separate` |
|---|---|---|---|
| Nothing | 1.11 | 0.92 | 0.72 |
| The store's thread | 1.7 | 1.3 | 0.78 |
| Also flushes, merges and page faults | 2.2 | 1.6 | 0.81 |
| Everything but reads and the clients' sockets | 3.6 | 3.2 | 1.06 |

So no replication protocol reaches the targets by itself, and with separate clients not even free writes do: one write to a loopback socket per reply is over a third of the node.

**The node waits for memory.** Prefetch instructions alone are 10% of `batched`, nearly all at the first line of an object, where the page walk is.
No other function outside the kernel has 4%. Four clusters on separate cores of one machine, which share only its last-level cache and its memory, each took 2.1 to 2.8 µs per read. One alone took 1.7 to 1.8, on another machine of that type.
A stall that is removed therefore mostly reappears at the next access.

**The Go client** has no large item either. In `shared`, its `Get` and the reading of replies are 36% and 17% of the driver, and the write to the socket 4%. Much of the first two is parking and waking 2,048 callers.

## What was not built, and why

| Design | The most it could save in `batched` | Against it |
|---|---|---|
| One version index for the write buffer and the cache | The buffer's copy and hash table, 1.4%, and its sort, 2.4% | A full cache admits few written keys, so a large node needs the buffer's index anyway |
| Frames with cumulative acknowledgements | Encoding, decoding and routing of envelopes, at most 10% in all, of which the entries' own bytes remain | [An attempt](frames.md) gained nothing on whole nodes |
| A dense record per range | Prefetching replicas, 6.5%, and part of Raft's own work | [A second copy of the Raft state](write-rounds.md#why-there-is-still-no-dense-record-per-range) |
| Recycling the data of entries | Allocating and collecting it, about 4% | Prepared parts, proposals and Raft's messages alias it, so one mistake would store a wrong value |

Even if all four saved that much, `batched` would be at about 1.5.

## What was kept

**Release builds use a CPU profile** (`cmd/tidemark/release.pgo`). It merges those of the three shapes, of the write ceiling, and of one node at full size under loads, gets, scans, gRPC and HTTP.
A flat profile suits it, because it inlines along all hot paths at once. It is not `default.pgo`, which would make the tests and `go vet` compile every dependency a second time. So `go build` and `go install` do not use it unless asked.

**A cached row reaches its reply in registers.** A version and a read's result were each built field by field and then copied in 16-byte loads, which wait for all earlier stores.
A lookup also ends at its directory's entry, which has the version's timestamp.

| Change | Measure | Before | After |
|---|---|---|---|
| The read path | `BenchmarkReadManyReplicas`, ns, side by side on a busy machine | 206, 227, 226 | 208, 148, 166 |
| | The cache's `BenchmarkMainJob`, ns per read, likewise | 213, 240, 222 | 204, 158, 177 |
| | `batched`, µs per read, four clusters at once | 2.77, 2.31, 2.10, 2.17 | 2.63, 2.32, 2.12, 2.18 |
| An earlier profile | The same | 2.63, 2.32, 2.12, 2.18 | 2.50, 2.24, 2.20, 2.07 |
| | `shared`, likewise | 3.47, 3.40 | 3.28, 3.20 |
| The profile | `benchmarks/ceiling`, thousands of puts a second, alternating | 578, 663, 718, 646 | 709, 669, 686, 722 |
| Both | `batched`, µs per read, alternating on a quiet machine | 1.81, 1.73, 1.68 | 1.71, 1.71, 1.59 |
| | `shared`, likewise | 3.38, 3.25, 2.69 | 2.87, 2.68, 2.44 |

The read path's gain does not show on a whole node. The profile gains about 3 to 6%, which is close to the noise; its gain at full size was not measured.

Alternating with Valkey, in µs per read:

| Shape | Tidemark | Valkey | Reads per CPU-second over Valkey's |
|---|---|---|---|
| `batched` | 1.71, 1.71, 1.59 | 1.79, 1.87, 1.99 | 1.05, 1.09, 1.25 |
| `shared` | 2.87, 2.68, 2.44 | 2.63, 2.51, 2.44 | 0.92, 0.94, 1.00 |
| `separate`, beside a busy machine, with the first two experiments below | 24.5, 24.1, 25.7 | 20.6 (14% of steal), 17.9, 17.4 | 0.84, 0.74, 0.68 |

At the ceiling the node uses two cores. In one profile, its store's thread was about half of that: 31% of the thread applies, 40% takes rounds and proposes, and 6% waits for the cache or updates it.

## What did not help

| Experiment | Measure | Unchanged | Changed |
|---|---|---|---|
| The decoder advances an offset instead of a slice | `BenchmarkReplicatedPut` with 1,000 ranges, µs, side by side on a busy machine | 4.1, 3.6, 3.5 | 3.6, 3.4, 3.9 |
| Also a prefetch before each Ready is finished, and no copies of structures in the inbox and the decoding of entries | The same | The same | 4.4, 5.0, 3.4 |
| | Thousands of puts a second, in runs of 8 s | 624, 773, 736 | 635, 655, 561, 568, 738 |
| A hash table of 8 MiB instead of the whole, for fewer page walks | `batched`, µs per read, four clusters at once | 2.63, 2.32, 2.12, 2.18 | 2.72, 2.21, 2.15, 2.23 |
| Segments that hold only directories | A lookup among 20,000 keys with five writes a second each, ns | 116, 134, 123 | 109, 115, 124 |
| Also sizing a directory by its cleaned predecessor | The same | The same | 126, 138, 121 |

The segments of directories may gain 0.5% of a node, which is not worth a third open segment in small caches.
