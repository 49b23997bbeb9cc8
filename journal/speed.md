# Speed: rooflines, totals and what is left

Each change's own gain is in the entry for its part: [read path](read-path.md), [client protocol](client-protocol.md), [wake-ups](wake-ups.md),
[storage engine](storage-engine.md), [Raft log](raft-log.md), [store](store.md) and [wide inputs](wide-inputs.md).

## Total against `baseline`

Three nodes, 500,000 keys, 200,000 reads and 16,000 writes a second, no delay; a fresh 32-core machine, alternating, three runs each.

| | `baseline` | ccee5d2 |
|---|---|---|
| Reads per server CPU-second | 29,274, 29,314, 30,045 | 67,491, 71,643, 73,395 |
| Read p99, ms | 12.7, 13.4, 13.5 | 1.5, 1.6, 1.8 |

## Rooflines

Two unit costs decide everything on these virtual machines: a thread's wake-up takes 15 to 70 µs, and a cache miss up to 500 ns while all cores are busy.

| Work | Cannot do without | Floor | Measured |
|---|---|---|---|
| A follower read in a batch | About four misses (replica, view, hash slot, row), overlapped by prefetching; copying 300 bytes twice; a share of two system calls; no allocation | about 1 µs | 1.4 µs |
| A lone follower read | One wake-up, one read and one write system call | about 35 µs | about 50 µs |
| A write on three replicas, in a batch | Three times: a memtable insert (2 µs), a flush (2 µs), a request record and a cache row (2 µs), 400 bytes of log and network | about 20 µs | 56 µs |
| A 100-row scan in a batch | Copying 28 KB into the reply, and through the socket | about 30 µs | 69 µs |
| An idle node | 60 to 80 updates received a second, each a wake-up; as many sent; two synced heartbeats | about 0.008 cores | 0.016 cores |

The floors are estimates from those unit costs, not measurements.

## What is left

**The dense profile is limited by the store's thread.** With 83,000 replicas, an applied write costs 32 µs on it, against about 10 with 100 ranges.
The profile is flat: etcd/raft keeps each group in a dozen separate allocations and several maps, and every step finds them cold. At the full rate each node applies 40,000
writes a second, which is more than one thread. At half the rate it keeps up on average, and refuses 1.6% of the writes in bursts. Two things would help, and
neither is built: several threads for stepping ranges, with closing and the clock shared; and applying to Pebble on another thread. The generator
also takes 10 of the 32 cores.

**Writes** were at 2.8 and 2.4 times etcd in two runs, not 4. In a closed loop, the memtable's skip list is 20% of a node, copying into fresh cache memory 14%, flushes 11%, and splits with
their request records 4%.

**Unary gRPC** is gRPC's own cost: our handler is 11% of a node's CPU. In a closed loop it reaches 2.0 times etcd, but the comparison requires a p99 of 5 ms, which on
a machine with a noisy tail pushed the search down to a rate at which wake-ups dominate. Scans reached 10.1 times in a closed loop and 6.7 at the rate found; in the second run, after the client had
begun to limit concurrent scans, 4.6 and 5.4. I did not check whether that limit is the cause.

**Idle memory.** In a heap profile after a load, with every Raft node alive, a replica took about 3.2 KiB. The resident size is 8 KiB, mostly the collector's headroom. The system
group's leader also holds the directory and the planner's input, and is the one idle node above 100 MiB and 0.02 cores by a wide margin.
