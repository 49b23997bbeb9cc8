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

## Measuring rules that needed a decision

- A failed request enters the percentiles with at least the timeout. Otherwise a store that refuses quickly would have a fine p99.
- Rates count completions within the period, and latencies count requests scheduled within it. Counting scheduled requests would credit
  an overloaded store with work that it did after its CPU time was read.
- Writes are uniform over the written ranges. With Zipf, one key would get about 6,000 writes/s, and most of the 25,000 written ranges almost none,
  which would hide the cost of many active Raft groups.
- The written ranges are drawn at random, because every tenth range can coincide with a round-robin placement.
- The first `slice` run had a read p99 of 631 ms and 34% CPU steal, and the same nodes later had 12 ms. Every report now includes the steal.
