# The client protocol and the cost of a request

## Problem

A point read from memory costs the store under a microsecond, and unary gRPC over 20. So the protocol decides the reads per CPU-second.
The floor is one wake-up, one read and one write per *batch*, about 10 µs on these machines, plus a copy of each row.

## gRPC stream against framed TCP

Both carried the same frames, behind `net.Conn`. `BenchmarkPointRead` in `internal/dataservice`: one connection, one batch in flight, 256-byte values, no storage.
The figures are CPU time per read of both ends together, over three alternating runs on a busy machine.

| Reads per batch | gRPC stream (vtprotobuf, static windows) | Framed TCP |
|---|---|---|
| 1 | 66 to 99 µs | 20 to 22 µs |
| 16 | 7.5 to 8.9 µs | 1.5 to 1.7 µs |
| 256 | 3.0 to 3.8 µs | 0.32 to 0.36 µs |

gRPC passes each batch through two more goroutines on each side, and copies it into and out of a message. The adapter allocated each message, so a tuned one would narrow the last row, but not the first.
TCP costs a hello, a ping and a shutdown frame of our own. The gRPC stream landed in c8f31ce, beside TCP, and was removed in 28818bc.

## Changes, each against the commit before it

Three node processes and the generator on one 8-core virtual machine, 1,000 ranges, 200,000 keys, no writes, three alternating runs of 3 s, in requests per CPU-second of all nodes.

| Change | Load | Before | After |
|---|---|---|---|
| Large replies reuse their buffers | 2,000 scans/s of 1,000 rows | 778 to 910 | 1,388 to 1,662 |
| The same, and a gateway runs large reads on the caller's goroutine | 1,000 such scans/s over gRPC | 461 to 485 | 872 to 1,240 |
| The rows of 16 reads are prefetched together | 600,000 reads/s, Zipf | 450,000 to 510,000 | 499,000 to 586,000 |
| | the same, uniform | 367,000 to 389,000 | 401,000 to 529,000 |
| 256 gRPC stream workers instead of one per core (100 ranges, 10,000 keys) | unary reads, 768 in flight | 23,400 to 25,100 | 28,600 to 42,600 |
| | 30,000 unary reads/s | 14,800 to 19,200 | 14,200 to 19,400 |

Without the workers, growing the stacks of new goroutines was about an eighth of a unary read. The gateway's own part, routing included, is about 1.5 µs (`BenchmarkLoneGet`).

In the profile of point reads before prefetching, `Store.Read` was 81% of the connection's goroutine, nearly all of it cache misses, and system calls 9%.

Reusing buffers introduced a fault that only an overload run showed: each large read took a buffer of 256 KiB, charged as 16 KiB, and then waited for its turn to write.
A connection now runs four large reads at a time, and the rest wait without a buffer.

## What did not pay

**An explicit pipeline** (added in 89de73a, removed in eda0dd4). The guess was that the client's writing goroutine wakes after the first request of a burst, and so sends tiny batches.
The pipeline held a burst until `Flush`, and wrote it from the caller. At 450,000 reads/s:

| Generator | Writing goroutine | Pipeline |
|---|---|---|
| Sends whatever is due, with ticks of 1 ms only when idle | 370,000 to 413,000 | 234,000 to 260,000 |
| Strict ticks of 100 µs | 321,000 to 328,000 | 311,000 to 336,000 |
| Strict ticks of 1 ms | 431,000 to 525,000 | 417,000 to 467,000 |

The guess was wrong: a wake-up takes long enough for the burst to gather. Without it, the first generator flushed every few requests. With strict ticks of 100 µs the pipeline saved the generator
9 to 15% of its CPU time, and with 1 ms nothing. What does matter is how bursty the callers are: the last two rows differ by about 40%.

**Writing a lone request from its caller** (added in 89de73a, removed in af20a0f): 48 to 52 µs per read, against 48 to 58 µs. Go runs the woken goroutine next on the same thread anyway.

**Not tried: skipping the read that finds the socket empty.** After each batch the Go runtime makes one such call before it waits, so a lone request costs two reads and one write.
Both reads together were 7.5% of a node's CPU time at 3,333 reads/s, and the scheduler's sleep and wake-up 31%.

## Unary gRPC

A unary get cost a node 80 to 96 µs at 20,000 a second, and 46 to 56 µs in a closed loop, against a target of half of etcd's 60 to 80.
In its profile the handler was 12%. The rest was grpc-go's three goroutines per call (31% in the worker, 26% in the reader, 17% in the writer, 21% in the scheduler).

All figures in this section: one node of three takes the load on 4 cores of an 8-core virtual machine, the generator has the other 4, 200,000 keys, three alternating runs of 3 s.
They are µs of all nodes' CPU per read. The host withheld up to half of the CPU time in some runs, which enlarges batches and so *lowers* these figures.

| At 20,000 reads a second | µs |
|---|---|
| As it was: 256 stream workers, static windows, vtprotobuf | 80, 81, 71 |
| 4 stream workers | 76, 81, 77 |
| `SharedWriteBuffer`, and buffers of 128 KiB | 74, 83, 77 |
| `GOGC=400` | 89, 94, 77 |
| At least 500 µs between reads of the socket, to enlarge batches | 77, 71, 71; p50 doubled |

No option came near the target. The shared listener costs one method call per read, and there is no stats handler to remove.

**Choice: answer gets below grpc-go** (`internal/inlinegrpc`). A `net.Conn` wrapper runs inside grpc-go's own `Read` call. It holds back the frames of `KV.Get`,
answers from the node's own replica, and writes a batch's replies with one system call. Everything else, every refusal included, is forwarded.
A server of our own would be less intricate in two places, but would also own streaming, deadlines, status encoding, keepalive and shutdown. The two places:

- *Header compression* has one table per direction. The wrapper decodes every request block, and encodes those that it forwards again. Its replies use no dynamic entry.
- *The connection's send window* has two users. Letting grpc-go believe in the whole window, and blocking its writes when inline replies have used it, can deadlock:
  grpc-go stops reading while its writer is behind, and so never sees the update. The window is divided instead. When grpc-go has used up its part, a ping's
  acknowledgement wakes the reader, which hands over the rest.

| Reads a second | grpc-go | Inline |
|---|---|---|
| 5,000 | 187, 201, 216 | 96, 100, 99 |
| 20,000 | 81, 84, 96 | 27, 30, 29 |
| Closed loop, about 42,000 | 46, 56, 56 | 13, 12, 13 |

What is left at 20,000 is mostly the wake-up and two system calls per batch of two or three: the handler is 22%, and decoding headers 14%.
Of 400 gets from Python's client (C core) all were inline. From Node.js, whose window is 64 KiB, 42 to 66% were, with a 270 KB scan as every hundredth call.
With 32 Python threads over TLS, mixing gets with 2.7 MB scans, puts, cancellations and deadlines, 99.5% of the gets were inline. That connection survived keepalive pings,
refused a revoked token, and lost no call to a graceful shutdown. A minute of fuzzing (1.3 M inputs) found nothing.
A get gains nothing if the node has no replica of its range, if it is strong or spans ranges, or if its reply exceeds 16 KiB.

**Why the latency bound forced a low rate.** Not the server: with a third of the CPU per read, the closed-loop rate stayed the same and p99 at 20,000 a second fell only from 6 to 14 ms to 4 to 5.
grpc-go's *client* takes 75 to 125 µs per call, a third of it allocation and 13% stack growth, and p99 was about 4 ms even at 5,000 a second.
While the host withheld 25 to 50% of the CPU time, neither store met 5 ms at 1,300 reads a second, and the search ended at 321, where each request pays a whole wake-up.

The comparison's generator now keeps 256 MiB of ballast, for both stores' clients, so that it collects rarely. In one run without and one with it, the search for unary reads
ended at 23,400 and 54,100 a second. The host withheld 8 to 15% in the first and nothing in the second, so how much of that is the ballast is not established.
A later pair of whole comparisons, old and new code with the ballast, ran while up to 41% and 29% was withheld. Both ended below 2,000 reads a second, at 0.3 times etcd.
So the ratio needs a quiet machine: two quiet runs gave 2.2 and 1.98, and the one with 8 to 15% withheld 1.1.

Strong gets pass through the wrapper and are encoded again. That cost is below the noise: 250, 247 and 249 µs before, and 232, 239 and 180 after (8,000 a second, with other changes in between).
