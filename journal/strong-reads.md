# Strong reads without a clock

## The problem

A leaseholder answered a strong read after checking its lease on the monotonic clock. A hypervisor's pause stops that clock, and `CLOCK_BOOTTIME` too.
A node that was stopped for 6 s with its clocks held back returned `in_transit`, after another node had acknowledged `delivered`.
The simulation had pauses, but its clocks kept running through them.

## Options

| Option | Verdict |
|---|---|
| Check the wall clock as well | It stops in the same pause. Not built |
| Put each strong read through the log | Right, but a sync on two nodes per read. Not built |
| etcd/raft's `ReadIndex` | Right, but each heartbeat creates the Raft node of both followers, which otherwise have none. Not built |
| One confirmation per node, not per range | It would need each follower to track which of a peer's ranges have changed their term, and the leader to know that it has seen all those changes. More state for a saving only in reads of thousands of ranges. Not built |
| **Ask the voters for their term** | Chosen. Two small envelopes per follower, in the message that each peer gets anyway. The reads of one pass share a round |

The promise is made first, and its index applies during the same round trip. So a confirmed read no longer waits for writes to other keys afterwards.
A follower answers from memory: a vote leaves a node only after its term is synced.

## The price

Three nodes with round trips of 66, 64 and 146 ms, 1,000 ranges, uniform keys, readers in all regions, no writes. Three alternating runs of 4 s on a machine
that was shared with other work. `trust_lease` is the former read.

| Read | Rate | Mode | p50, ms | p99, ms | Server CPU per read, µs |
|---|---|---|---|---|---|
| 1 key | 30,000/s | `trust_lease` | 66 to 67 | 150 to 153 | 27 to 34 |
| 1 key | 30,000/s | confirmed | 131 to 133 | 217 to 221 | 96 to 151 |
| 100 keys | 500/s | `trust_lease` | 296 | 301 to 307 | 1,290 to 1,510 |
| 100 keys | 500/s | confirmed | 362 to 363 | 369 to 376 | 2,890 to 3,690 |

The latency is the nearest follower's round trip, as expected. The CPU time is wake-ups: at this rate nearly every read sends its own four messages.

## Finding it in the simulation

A suspension that stops the monotonic clock was not enough: 1,500 seeds passed with the confirmation removed. Sending strong reads at the instant of
resuming found it in 5 of 6,000 seeds. Most suspensions were shorter than an epoch, or let the wall clock advance past the expiration, which refuses the read by luck.
With longer suspensions, and the wall clock stopped in four of five, seed 11 found it.
