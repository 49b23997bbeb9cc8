# Reads of data larger than memory

## The problem

`benchmarks/inputs --cases '10x memory'` had become slower than 8f6abe5: 125 µs of CPU per get of the Go client against 89, and 532 against 193 through gRPC.
I expected the layers to be the cause. The profile gave them a third. The rest is that a miss no longer runs on its connection's goroutine, where cached reads waited for it.

## Changes

| Change | Result |
|---|---|
| An idle iterator keeps its clone that reads filters, and miss workers keep their stacks | Go client 125 to 119 µs; absent keys 103 to 91 |
| A gRPC get that misses stays out of grpc-go, and one worker reads and answers it | 521 to 300 µs |
| Blocks of 8 or 4 KiB in generations, instead of 16 | `BenchmarkLookup`: 28.5 and 26.3 µs against 27.6, as the index outgrows the block cache. Not adopted |

HTTP/2 streams must open in order, so a call cannot be handed to grpc-go after a later one. A deferred call therefore stays held, and whichever comes first takes it:
the worker's reply, or a release by the reading goroutine. After 20 ms it is released, so that the gateway can ask another replica.

## Result

CPU µs per get, one run each on a virtual machine with 19 to 28% steal:

| Interface | 8f6abe5 | Now |
|---|---|---|
| Go client | 81 | **139** |
| gRPC | 265 | **337** |
| HTTP | 482 | 467 |

Without steal, the Go client took 137 µs against 85, with a p99 of 2.8 ms against 0.7.

**The first two are still slower.** At 8,000 misses a second each one wakes another thread, which took 19 of 95 µs in a profile without steal, beside 41 for the lookup.
A miss could stay on its connection while `RWF_NOWAIT` shows that the page cache serves it. Pebble gives a file's read no context, so that read could neither fail for one caller
nor name its connection. It would take a hand-over of every such connection to a new goroutine whenever any read blocks. I did not build that.

With data of four times `--memory`, uniform reads and writes, and `--retention 20s`, the layers win: 25,000 reads a second took 3.3 cores against 4.7,
with a p99 of 17 ms against 96. That is one run each of `benchmarks/steady`, with 18% steal against 3%.
