# Speed: rooflines, totals and what is left

Each change's own gain is in the entry for its part: [read path](read-path.md), [client protocol](client-protocol.md), [wake-ups](wake-ups.md),
[storage engine](storage-engine.md), [Raft log](raft-log.md), [store](store.md) and [wide inputs](wide-inputs.md).

## Total against `baseline`

Three nodes, 500,000 keys, 200,000 reads and 16,000 writes a second, no delay; a fresh 32-core machine, alternating, three runs each.

| | `baseline` | ccee5d2 |
|---|---|---|
| Reads per server CPU-second | 29,274, 29,314, 30,045 | 67,491, 71,643, 73,395 |
| Read p99, ms | 12.7, 13.4, 13.5 | 1.5, 1.6, 1.8 |

The same comparison on a slower machine:

| | `baseline` | 6cb58bb |
|---|---|---|
| Reads per server CPU-second | 23,554, 23,768, 24,464 | 53,619, 53,894, 54,645 |
| Read p99, ms | 12.1, 13.2, 14.2 | 0.77, 0.82, 0.90 |

So the later work, which aimed at many ranges and light loads, did not improve this case of 100 ranges in CPU: the ratio was 2.4, and is 2.3.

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

**The dense profile** holds its load since the store [overlaps its cache misses](store.md#cache-misses). Its read p99 is 7 ms, not 5, with 24 of 32 cores busy.
Two of three ten-minute runs refused a few thousand writes in second 514, about when the loaded data reached the retention period and all ranges began their first collection.
A third of the profile on 14 cores had one write pause of 0.8 s at that stage, with collection in its CPU profile but too little of it to explain the pause. The cause is not established.

On 0b9e1ac, three more ten-minute runs were worse: a read p99 of 61, 14 and 14 ms, and 206,120, 0 and 3,358 refused writes. So flow control did not end the refusals. The first run's came mostly in its first 16 s,
after a data load of 90 s instead of 73 to 80; the third's in second 555. To tell a regression from a slower machine, I alternated 30 s runs with e09e803, the build of the former figures, on a separate machine.
The p99 was 10.7, 8.9 and 9.0 ms before, and 10.3, 8.4 and 11.2 ms after, at the same CPU time and with no refusal. That shows no regression in the first 30 s, and says nothing about later collections.

**Writes** were at 2.4 to 3.1 times etcd in four runs, not 4. In a closed loop, flushes and compactions are 32% of a node, the memtable's skip list 17% and the read cache 11%.
Pebble's options [gave under a tenth](storage-engine.md). Reaching the target would take a write buffer of our own that is sorted and ingested, and values kept out of compactions.

**Scans** cost 26 to 34 µs in a warm closed loop, which is their floor. At the rate that meets the p99, two thirds of their cost are system calls and wake-ups,
and the ratio to etcd was between 5.4 and 9.96 depending on the machine. **Unary gRPC** is [answered below grpc-go](client-protocol.md), and was at 1.5 to 2.5 times etcd.

**The `slice` profile's CPU** is wake-ups, whose price follows the host. Alternating on a quiet machine, the busiest node went from 0.39, 0.40 and 0.42 cores (057199e) to 0.32, 0.32 and 0.34 (6cb58bb).
In those runs the longest read after a leaseholder's death rose from between 7 and 21 ms to between 68 and 85, about one round trip to another region; I did not find which change did that. On a shared machine within 40 minutes, the busiest node took 0.235 cores once, and 0.34 to 0.48 in nine later runs,
of which all but one had CPU steal of 5 to 31%. Six of those alternated between 28f0eea (0.35, 0.41, 0.42) and 6cb58bb (0.40, 0.42, 0.48), which is too noisy to rule out a small cost of the last two fixes.

**The system group's leader** is the one idle node far above 0.02 cores. It receives and answers 900 heartbeats a second; going lower needs a tree of relays.
