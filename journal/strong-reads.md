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

## On a local network

Between regions, strong reads share the store's [periods](wake-ups.md). Without delay there are none, and `benchmarks/inputs` found them 2.3 to 3.2 times as costly as in 8f6abe5.
The profile was system calls and wake-ups: five per round instead of one. Three nodes on a shared 8-core virtual machine, CPU time of all nodes per read in µs, one or two runs each:

| Change, each on top of the last | 1 key, 50,000/s | 100 keys, 1,000/s | Scan of 100 rows, 10,000/s |
|---|---|---|---|
| 8f6abe5 | 26, 27 | 795, 870 | 91, 142 |
| Both followers are asked | 78 | 1,865 | 291 |
| Only the nearer is asked, until it is 50 ms late | 63, 65 | 1,550 to 2,090 | |
| A connection passes a batch's reads to the store together | 57 to 65 | 1,240 to 1,980 | 184 |
| A confirmed resolve closes the present, so the reads after it need no hand-off | | 1,000 to 1,230 | |
| The client counts a strong read as 11 requests, and so gathers asynchronous ones from about 5,000 a second per node | 26, 26 | | |
| `benchmarks/inputs` at the end, on a quiet host | 19 | 805 | 134 |

The last step raises the median latency from 0.63 to 1.15 ms. A blocking get is never gathered, and a lone strong read keeps its two extra wake-ups.
A follower that stops answering now delays the first reads by its round trip and 50 to 75 ms. My first version marked as late whichever follower was nearer at that moment;
with equal round trips that was often not the one that had been asked, and the simulation's test saw two slow reads in a row.

Not built: one round in flight per peer, which helps only rates that gathering now covers. And letting the client ask its own region's follower beside the leaseholder,
which would save the second round trip, but moves a safety rule to code outside the simulation.

## Finding it in the simulation

A suspension that stops the monotonic clock was not enough: 1,500 seeds passed with the confirmation removed. Sending strong reads at the instant of
resuming found it in 5 of 6,000 seeds. Most suspensions were shorter than an epoch, or let the wall clock advance past the expiration, which refuses the read by luck.
With longer suspensions, and the wall clock stopped in four of five, seed 11 found it.
