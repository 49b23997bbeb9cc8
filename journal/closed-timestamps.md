# Closed timestamps

**Problem.** A follower must know, for each of its 1,667 replicas, up to which timestamp it has every write. Asking per range is 2.5 million
messages a second at the [design scale](README.md), 90% of them about ranges that never change.

## Timestamps at append

A write gets its timestamp on the store's thread, in the same step as its log index, and closing runs on that thread too. So "everything at or below
T has an index at or below I" needs no tracker of writes in flight, no latch and no lock: T is read from the clock, and I from the log.

The alternative is to stamp a write when it arrives and evaluate it before proposing. The node must then close below its slowest write in flight, on
any range. It was not built, because the requirement that a held write delay only its own range rules it out. The price of stamping at append is that
conditions are evaluated at apply, three times instead of once, and that a failed condition costs a round trip.

My first sketch had a mutex around the clock and each range's last index, so that strong reads could make their promise without the store's thread.
One thread turned out to be enough at 40,000 applied writes a second, and it is what makes the simulation possible.

## Full or incremental updates

Nine idle nodes with 100,000 ranges on one 8-core VM, 4 s, alternating, three runs each. Full updates landed in b540762, and were removed in c26d730.

| | CPU seconds | Peer traffic | Messages/s |
|---|---|---|---|
| Incremental | 0.75, 0.92, 1.08 | 0.03 MiB/s | 547 to 608 |
| Full only | 8.07, 8.10, 8.66 | 1.94 MiB/s | 560 to 609 |

Full updates cost only 2 bytes per range and peer on the wire, since range IDs are sent as differences. Their real cost is on both ends, which touch every
replica five times a second. Incremental updates alone are unsafe after a loss, so each names the update that it builds on, and a gap asks for a full one.

**State belongs to an epoch, not a connection.** The plan was to tie a stream to its TCP connection, and let the newer connection win. Sequence
numbers that grow for the whole epoch do the same without the transport's help: an old connection's update is simply older. The transport may
then lose, duplicate and reorder messages, which is also the model that the simulation tests.

**The follower's queue fills lazily.** A promise is queued only when a newer announcement replaces one whose index is not applied yet. Until then
the replica reads the timestamp from its stream. A reader loads the view, then the stream's timestamp, then the view again; without the second load, it
could join an old index to a timestamp that arrived in between.

**A node is its own peer.** It sends itself the same updates, without encoding them. That removed the leaseholder's separate read path.

## The interval

Thirty nodes, 5,000 ranges, 200 reads and 16 writes a second for 5 s on one 8-core VM, one run each. Lag is the upper edge of a histogram bucket.

| Interval | Messages/s | CPU seconds | Lag p99 |
|---|---|---|---|
| 50 ms | 6,311 | 5.0 | 250 ms |
| 100 ms | 3,348 | 4.0 | 300 ms |
| 200 ms | 1,899 | 2.9 | 400 ms |
| 500 ms | 1,096 | 2.3 | 750 ms |
| 1 s | 800 | 1.9 | 1,500 ms |

Lag is the interval plus up to 200 ms of clock offset and 73 ms of travel. 200 ms is the longest of these that keeps it under 500 ms, and
100 ms would take 450 nodes over 40,000 messages a second. The update is also the peers' heartbeat, so a longer interval slows failover too.

## Early commit

A write is acknowledged once a majority has *applied* it. Nine nodes, 5,000 ranges, 2,400 writes a second for 5 s, alternating, three runs each.
The second round trip landed in 0b48556, and was removed in 6b1f6df.

| | Write p50 beside the leaseholder | Messages/s | CPU seconds |
|---|---|---|---|
| Early commit | 71.6, 71.7, 71.7 ms | 6,853 to 6,869 | 8.2, 8.7, 9.0 |
| Second round trip | 137.0, 137.1, 137.2 ms | 14,923 to 14,946 | 10.2, 11.5, 11.7 |

It has two costs. The leader must sync before it sends, where plain Raft can do both at once. And a follower that has committed early looks
up to date even if its acknowledgement was lost, which left a range stuck in the simulation ([bug 5](simulation.md#bugs)).
