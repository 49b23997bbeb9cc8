# Read overload and isolation

## Uncached gets at twice the capacity

**Problem.** Reads waited for seconds, and `benchmarks/large` reported that 90% left their region. There were three causes:

- The benchmark counted each refused read as one that had left, so it could not report under 50%. It now uses `remote_reads`.
- The client judged a node's queue by a ping, which overtakes the reads that missed the cache. Each pong also reopened the connection, up to 16,384 reads.
- A read that its own node had no capacity for asked every other replica, however slow that was.

| Option | Result |
|---|---|
| The node refuses other regions' reads first | Rejected by reasoning: it would starve a region that has lost its replica |
| A limit of 50 ms at all times | Rejected by reasoning: it refuses bursts that a healthy node absorbs |
| Refuse by the age of the reads in flight: 250 ms, then 50 ms while refusals continue. Meanwhile avoid for 3 s each remote node that was slow | Chosen |

Three nodes with `GOMAXPROCS=2`, 1.5 M keys, `--memory 256MiB`, 587,000 uniform gets offered a second for 3 s. The runs are in order, on one cluster.
The machine had a load average of 50 on 32 cores, so only the share of remote reads is a clear result. The two changes were not measured separately.

| Client | Served a second | Of those, by another region | Longest wait | Reads that the generator could not send |
|---|---|---|---|---|
| New | 268,000 | 5.1% | 0.5 s | 0 |
| Old | 134,000 | 61% | 10 s | 779,000 |
| New | 88,000 | 30% | 10 s | 1,145,000 |
| Old | 61,000 | 70% | 10 s | 1,338,000 |
| New | 76,000 | 13% | 7.8 s | 832,000 |

### Where the wait is

A wait counts from the scheduled start, so the report now has `longest_send_delay_ms`. One run on an idle machine, with 3.9 GB and 1.4 M gets offered a second:

| Second | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Longest wait, ms | 645 | 625 | 1,046 | 799 |
| Longest delay before the generator called the client, ms | 546 | 475 | 612 | 618 |

So most of the wait precedes the call. That is still the client's cost: 89% of the sending goroutines' CPU time is in `GetAsyncBatch`, and half of that dispatches reads one by one that the batch's connection did not admit.
Hedging takes another 16% of the process's CPU time, under the connection's mutex. Refusing a whole batch at once was not tried.

### A limit by the rate of answers

With `--max-procs 1` the generator kept up, and reads still waited over a second. So blaming it was wrong. One run each on a shared machine, except for the last row:

| Cause | Change | Longest wait afterwards |
|---|---|---|
| The oldest read's age shows an overload late, and then closes the connection until its queue is nearly empty | The reads in flight are limited to the measured rate times the permitted delay | 147 to 245 ms instead of 283 to 595, but 391 and 520 in every third second |
| Every 3 s, the whole excess probed the other regions | A saturated node's window restarts at 16, and refused reads respect it | Not separable from the machine's load |
| Each worker of a miss queue ran for a whole time slice | It yields after each full group | The same |
| All three, on an idle machine | | [183 to 205 ms](../docs/benchmarks.md#data-larger-than-memory) instead of 967, 1,200 and 1,899; 9.3, 3.7 and 13.9% had left the region |

Limiting connections to other regions from the first local refusal was tried and removed. The probes remained, and a failover just after a refusal would have met that limit.

## Point reads beside scans

Cached large reads, uncached ones and JSON encoding each have a gate of half the processors, so together they can hold all of them.
The Go runtime then polls the sockets only every 10 ms. This cause is inferred from the code.

**What was tried.** Large reads and their encoding parked on a pipe every 100 µs, which, unlike `runtime.Gosched`, makes the scheduler poll the sockets.
Beside eight scans, the p99 was 193 to 406 ms with it and 244 to 264 ms without. On that busy machine the p99 without any scan was 13 to 454 ms,
so the comparison shows nothing, and the change was not kept. It needs an idle machine.

## A single processor

**Problem.** A lightly loaded node [runs on one processor](wake-ups.md), and only its CPU time gave it more. A read that waits for the disk uses none, but holds the processor
until the runtime takes it back. So the misses on cold files ran nearly one at a time, and clients hedged to another region.

**Fix.** Uncached and large reads report the time for which they have held a processor. Above a tenth of an interval, the node uses all processors.

An idle machine of 32 cores, three nodes with `--memory 256MiB`, 6 M rows, Zipf gets with one write per 12.5, periods of 2.5 s. The p99 in ms, in three alternating runs:

| Load | Before | After |
|---|---|---|
| 20,000 gets a second | 1.6, 1.0, 0.9 | 1.0, 1.0, 1.2 |
| Beside a count of all rows | 1.2, 1.2, 1.2 | 1.2, 1.2, 1.2 |
| Beside eight scans of 10,000 rows over HTTP | 2.9, 2.9, 2.4 | 2.9, 2.8, 2.5 |
| Beside an export that starts in the period | 7.3, 11.5, 4.2 | 4.8, 7.2, 5.7 |
| 60,000 gets a second, with the tables evicted about twice a second | 71, 72, 73 | 4.0, 82, 4.4 |

In the run with 82 ms, 380 of 150,000 reads failed. Their code and cause were not recorded.
The gets alone took 124 to 128 µs of CPU time each instead of 101 to 129, in the first seconds after a start.
The earlier ratio of 18 beside scans, from a busy machine, did not recur with either build.

The export's delay is probably the 50 ms before the node reacts. So one large read of 2 ms now adds the processors at once. That change was not measured.

## Garbage and the poller

| Finding beside eight scans | Change | Result |
|---|---|---|
| A page of 3 MB left several times its size as garbage | The copies of parts and the frame reader's buffers are recycled | 470 to 200 MB of garbage a second. **The p99 did not change** on an idle machine: 3.2, 5.5 and 67 ms against 2.9 to 3.4 |
| In a trace, nobody polled the sockets for 4% of the time, in gaps of 12 ms. A thread that the network wakes runs its goroutine itself | A large step first wakes an idle processor | Seven such gaps in 2 s became one |
| The replica refused pages for lack of memory, after reading them, and they went to another region | It reserves the buffer first, and shortens the reply | 120 refusals became 33 |
| `sync.Pool` keeps one buffer per processor and class | Large classes have one list of weak pointers | No clear change of the garbage |

**Together, these did not lower the p99.** In two alternating pairs on an idle machine, it was 4.4 and 4.0 ms beside an export against 4.2 and 5.4 before, and 3.1 and 2.8 ms beside scans against 2.6 and 3.7.
A third pair lost much of its CPU time to the host. Small cached gets and scans per CPU-second were 5,900 and 6,250 over HTTP against 6,140 and 6,100, and 7,590 and 8,130 over gRPC against 7,060 and 7,590.

With idle cores, the floor is the 1 ms of the reads alone. The time series shows two parts of the rest:

- In a neighbour's first second, some reads take 15 to 50 ms with either build. One stall of 93 ms moved reads out of the region for over a second.
  The node probably still has one processor then: `RecordBlocking` asks for more only after a large step, and the scaler runs behind the other steps. Adding them before a count or a scan of thousands of rows was not tried.
- Later seconds have a p99 of about 3 ms, while the generator's own longest delay rises from 1 to 3 ms. It shares no runtime with the nodes, which points to the kernel's scheduling. A generator on another machine would tell.
