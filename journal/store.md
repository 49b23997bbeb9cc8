# The store's structure

**Problem.** One node holds up to 83,000 Raft groups, of which a few thousand are busy. The protocol must also run, unchanged, in a deterministic simulation.

## One thread

A pool of workers, each owning some ranges, was the plan. I chose one thread for all ranges, because the clock, the closed timestamp and the message
to each peer are per node, and every worker would have had to share them. Reads never use the thread, and disk syncs, scans and flushes run beside it.
The limit that this sets is measured in `docs/benchmarks.md`. Workers were not built.

## One engine key per write

Pebble runs without its own write-ahead log; the Raft log is replayed instead. The usual design also writes the applied index and a request record
with each write, which is three keys. Here a write is one key. Putting a version twice changes nothing, and its condition looks only below its own
timestamp, so replay may start from an older applied index. State and request records are saved at checkpoints, and with anything that deletes data or changes a span.

Request records first had no key in them, and a split copied the whole table to both halves. On paper, a range that takes appends at 20,000 a second
would have left 40 copies of an 80 MB table within the retry window, so records carry their key and are divided.

A record that expires after a minute does not stop a first attempt that was delayed for longer. Each call therefore has a deadline on the
leaseholder's clock, the same in all its attempts, and the leaseholder proposes only within the minute before it.

## Snapshots in the log

Ingesting a table file per snapshot is the usual way, and needs a flush whenever it overlaps the memtable. At the [design scale](README.md) a range is 50 KB, and
replacing a node moves 1,667 of them. So a snapshot is one record of the Raft log, durable with the next group commit, and then one batch. The cost is that it
is assembled in memory, which is why a range that cannot split refuses puts above 512 MiB.

## No empty replicas

Most multi-Raft stores create an empty replica when a message arrives for an unknown range, and then have to reconcile it with the split that arrives later.
Here the node answers "not found", and only a split or a snapshot creates a replica. That would leave a range leaderless if its leader died before
sending the snapshot, since the missing member cannot vote. Applied state is committed, so a candidate may send the snapshot too.

## Overload

The first run of the dense profile, on a machine that was half taken by other work, collapsed and stayed down for 30 s after the load ended.

| Cause | Fix |
|---|---|
| One pass of the loop ran every queued message, for seconds, so the node sent no updates and looked dead | Ordinary tasks get 10 ms a pass; updates, heartbeat replies and finished syncs overtake them |
| Peers took over 28,000 leases, and after 2.5 s had the busy predecessor's epoch ended, which cost another 28,000 takeovers | A live predecessor gets 10 s |
| Writes were admitted up to a memory limit that was 3 s of work, and ended as `outcome_unknown` | Once even the fastest write of an interval takes 400 ms, the limit follows the measured throughput |
| The concurrent map from range ID to replica took five cache misses, 8% of the CPU | A two-level array |

In the same overloaded run afterwards (at two thirds of the rate, so not like for like), no epoch ended, and unknown outcomes fell from 573,555 to 10,636; the rest were refused.

**Huge pages for the Go heap** (d5298fb, since removed) looked like the answer to 32 µs per applied write that is nearly all cache misses.
With 250,000 ranges, 750,000 reads and 60,000 writes a second on a fresh 32-core machine, reads per CPU-second went from 53,233, 57,404 and 59,359 to
59,546, 60,031 and 60,154. That 5% did not pay for finding the runtime's heap in `/proc/self/maps`, or for the memory that an idle node would keep.
