# The load generator

## Problem

It must send 1.5 M reads/s and 120,000 writes/s on about ten cores, client included, and add little to a 2 ms latency target at 100,000 reads/s.
On these virtual machines a thread's wake-up costs tens of microseconds, and a cache line that another core wrote costs hundreds of nanoseconds.

## Pacing

Not built: `time.Sleep`, because an idle Go process waits in `epoll_wait` with a timeout in whole milliseconds; spinning, which takes a core per lane; and
`nanosleep`, which holds one of the runtime's processors. A timerfd parks the goroutine and wakes it through the poller.
Against a store that answers at once (`BenchmarkGenerator`, first version), the latency at 100,000 reads/s was 0.09 ms at the median and 0.6 ms at p99.

The pacing interval is also a batching window, and so changes the *server's* cost. `slice` at full load, one 6 s run each on a busy machine:

| Interval | Server cores | Generator cores | Read p50 |
|---|---|---|---|
| 100 µs | 16.0 | 5.7 | 0.87 ms |
| 250 µs | 13.4 | 4.4 | 1.26 ms |
| 500 µs | 11.1 | 3.3 | 2.29 ms |

Rising competition from other work may explain part of that. With three nodes at 500,000 reads/s on a quiet machine, 1 ms instead of 100 µs saved the generator
a quarter and the servers nothing. The default stays at 100 µs, because real clients do not arrive in ticks, and the tables state the interval.

## Changes, each against the version before it

On an 8-core virtual machine that also ran the nodes, three alternating runs each.

| Change | Load | Before | After |
|---|---|---|---|
| Lanes share a pacing goroutine while it has capacity | 100,000 reads/s, 2,400 writes/s | 1.74 to 1.78 generator cores | 1.51 to 1.53 |
| A sink per processor, and one cache line from lane to completion, instead of pooled requests, a channel and a lock per lane | 500,000 reads/s | 4.0 to 4.6 cores | 4.2 to 4.3: no gain |
| Lanes keep to their ticks even if requests are due between them | 500,000 reads/s | 4.2 to 4.3 cores | 4.2 to 4.3: no gain |
| The last two together | 1.5 M reads/s offered, machine saturated | 0.56 to 1.00 M reads/s on 5.3 cores | 1.15 to 1.27 M on 4.9 cores |

The sinks came from a profile at 1.5 M reads/s in which trivial field accesses (`AddPage`, `sync.Pool`, the lane's mutex) took about a quarter of the time.
Wrong guess: that this would also show at moderate load. There, system calls and wake-ups dominate, and only the ceiling moved.

With 9 nodes and 2,500 ranges on the 32-core machine, while other work kept up to 120 threads runnable, three 5 s runs at an offered 1.5 M reads/s
and 120,000 writes/s completed 0.71, 1.34 and 1.40 M reads/s. The last took 8.1 generator cores, or 5.3 µs per request, which would be
8.7 cores at the full rate. The full rate has not yet been held with a real cluster. Without a client, the first version held it on 6.0 cores.

## From 12 µs to under 3 µs per read

At half of the `dense` load the generator took 10 cores. The history was not the cause: it goes to a file in blocks of 8 KiB, and nothing in memory grows with time but the counts per second.

| Per point read | Floor, estimated | Before, profiled at 400,000 reads/s | After, at 1.5 M |
|---|---|---|---|
| Zipf rank, its key interval, formatting | 0.15 µs: two transcendental calls and one overlapped miss | 0.5 µs | 0.4 µs |
| Range lookup | 0.2 µs: two overlapped misses with their page walks | 1.4 µs: five dependent misses | 0.5 µs |
| Routing, encoding, matching the reply | 0.2 µs: two lines that change cores | 2.1 µs: a call of ten lines changes cores twice; two allocations | 0.7 µs |
| Checking, histogram, history | 0.25 µs | 0.6 µs | 0.5 µs |
| System calls and wake-ups | One write and one read per connection and tick | 3.6 µs | 0.5 µs |

The two profiles differ in load, so the last row overstates the change. There is no timer, context or goroutine per request.

- **`GetAsyncBatch`** (42f5762) takes the point reads of a tick. It overlaps their range lookups, keeps a first attempt in 32 bytes, and builds a full call only if that attempt fails.
  It wakes each writer after the last key. Before, the writer woke within a long burst and sent it in many packets, so a longer tick batched little.
  This is not the pipeline that [did not pay](client-protocol.md#what-did-not-pay), which saved only the wake-up.
- **Pacer capacity, lanes that take turns, prefetched key intervals.** Wrong guess: I first gave a pacer 900,000 batched reads a second. It did not sustain 800,000, and once behind, it alternated
  between its lanes in bursts of seconds. The capacity is now 400,000, and a turn ends after 4,096 requests. That lowers the tail, and costs wake-ups at moderate load.
- **Writes to a distant node share a packet every 2 ms.** No measurable gain in CPU time at 30,000 writes/s on nine nodes: 1.34 to 1.58 generator cores before, and 1.37 to 1.53 after.
  A third of that is the scheduler. It stays because it bounds the packets per connection.

Three nodes with 80,000 ranges and 4 M keys of 64 bytes, and the generator, on one 8-core VM; three alternating runs of 4 s. The middle column includes the congestion control of [routing](client-routing.md).

| Load, tick | | Before | Batches | And the second item |
|---|---|---|---|---|
| 400,000 reads and 16,000 writes/s, 100 µs | Generator cores | 3.54 to 3.56 | 2.18 to 2.21 | 2.55 to 2.59 |
| | Read p99, ms | 12.1 to 15.3 | 7.5 to 11.1 | 6.2 to 7.9 |
| 1.5 M reads/s, 250 µs | µs per read | 3.9 to 4.4; held only 1.14 to 1.40 M | 2.1 to 2.5 | 2.4 to 2.5 |
| | Read p99, ms | 416 to 1,570 | 4.7 to 16.6 | 3.1 to 3.9 |

An earlier single run of the old version did hold 1.5 M, on 5.1 cores with a p99 of 61 ms. The servers' CPU time did not change measurably.
With nine nodes on the same VM, 1.5 M reads/s took 2.5 to 3.0, 2.2 to 2.8 and 2.5 to 2.8 µs per read with ticks of 250 µs, 500 µs and 1 ms; the machine was nearly saturated.
At 250,000 reads and 20,000 writes a second there, with ticks of 500 µs, the generator went from 2.94 to 3.07 cores to 2.37 to 2.38: wake-ups for 27 connections, 18 of them with simulated delay, dominate at that rate.
At 30,000 reads and 2,400 writes a second with ticks of 100 µs, nothing changed: 2.0 to 2.3 cores before, and 2.2 after.
At 1 M reads and 8,000 writes a second the collector ran once in 38 s, for 78 ms with pauses below 1 ms. The whole `dense` mix does not fit on that VM.

What is left is flat. The largest item is the page walk for a range's entry, since the Go heap has no huge pages here.

## Measuring rules that needed a decision

- A failed request enters the percentiles with at least the timeout. Otherwise a store that refuses quickly would have a fine p99.
- Rates count completions within the period, and latencies count requests scheduled within it. Counting scheduled requests would credit
  an overloaded store with work that it did after its CPU time was read.
- Writes are uniform over the written ranges. With Zipf, one key would get about 6,000 writes/s, and most of the 25,000 written ranges almost none,
  which would hide the cost of many active Raft groups.
- The written ranges are drawn at random, because every tenth range can coincide with a round-robin placement.
- The first `slice` run had a read p99 of 631 ms and 34% CPU steal, and the same nodes later had 12 ms. Every report now includes the steal.
