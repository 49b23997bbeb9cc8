# Independent test of asynchronous reads

An independent tester (a model) tested [asynchronous reads](asynchronous-reads.md) on a busy machine, and found no wrong row, data race or leak.

## What was tried

Nodes had `--memory` of 128 or 160 MiB, and 120 to 300 MB of rows whose files were evicted four times a second. `tidemark bench` checked about 1.3 million reads.

- Exact, bounded and strong gets of 1 to 128 keys, and scans in both directions, during puts of up to 300 kB, deletes and expiries. All four interfaces, with and without TLS, and with the race detector.
- Splits, requests to merge, lease transfers and restarts during that load. Deleted intervals, against a model. A decommission, on tmpfs only.
- Clients that are killed, or paused and then killed, with misses pending. `tidemark_pending_bytes` returns to zero.
- A seccomp filter that fails `io_setup`. No read fails.
- Flipped bits in a table, and its truncation, under load. The node stops. After the truncation its message says only `EOF`, without the file's name.
- A disk that is throttled to one read a second for 7 s, at 1,200 reads a second. Cached reads keep a p99 of 4 ms, the node keeps its epoch, and it reports itself as degraded, as 9720c0a7 does.
- The fault scenarios `uncached-rows` (for 40 s), `corruption` and `large-replies`, and `go vet` for macOS.

## A small `--memory` with a large page cache

One node on 8 cores, 300,000 rows that are all in the page cache, uniform gets in a closed loop. Thousand reads a second, in two alternating runs of 1.5 s:

| Interface, `--concurrency` | 9720c0a7 | Asynchronous reads |
|---|---|---|
| Go client, 1 | 8.2, 7.5 | 12.3, 12.0 |
| gRPC, 1 | 3.6, 4.8 | 9.4, 9.1 |
| HTTP, 1 | 4.0, 5.2 | 6.7, 6.8 |
| Go client, 32 | 64, 58 | 61, 45 |
| Go client, 1,024 | 318, 349 | 316, 320 |
| Pipeline, 8 | 15.3, 19.0 | **10.6, 11.0** |
| gRPC, 64 | 39, 43 | **30, 34**, at under half the CPU time per read |

On 3 cores the pipeline was faster instead: 17.6 and 16.8 against 13.6 and 14.2. The likely cause is that a connection's goroutine now makes lookups that several workers used to share. That was not confirmed.
With evicted files, lone gRPC and HTTP callers were within the noise, and all other cases were faster.

## Open

- One of about 25 graceful stops under load took 10 s, while the machine was overloaded. 1,699 reads of that run failed. It did not recur, and its cause is unknown.
- An `io_submit` that blocks was not tried. If it is the raw call, the next garbage collection stops the whole node until it returns.
- Not tried: `EIO` from a device, XFS, scoped tokens, and a replica's removal during asynchronous reads.
