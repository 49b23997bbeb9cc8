# Where the time goes

The main job with the customer's data and load: 250,000 ranges, 40 M keys of 256 bytes, 1.5 M reads and 120,000 writes a second.
**It ran on 9 nodes of one machine, not on 450 machines**, because no larger cluster was available. The nodes and the generator shared 32 cores of an AMD EPYC, 128 GiB and one disk.
So a "machine" below is a node's process, and the table shows nothing of a real network or of unequal machines.

```sh
go run ./benchmarks/profile breakdown --pacing-interval 500us
```

Commit 8ab9c530, three runs, with up to 5, 1 and 7% of CPU steal. A cell has the three values in order, or their range. None of 70 M checked reads was wrong.
The phases follow each other without a pause, so the mix meets the compactions that the load has left.

| | Load 40 M rows | The mix, 60 s | Kill a node under the mix | Restart all nodes | Twice the mix, 15 s |
|---|---|---|---|---|---|
| **Result** | 172, 177, 206 s | 1.5 M reads a second; only **67,000 to 78,000** writes a second accepted | All ranges writable after 5.8, 6.2, 7.0 s | 96, 64, 82 s | 1.5 to 2.0 M reads and 90,000 to 191,000 writes a second |
| **Limit** | 20 to 27 s | All accepted, on 2.5 cores | 2.5 s | About 5 s | All accepted, on 5 cores |
| Over the limit | 7 to 9 times | 5 times the CPU time | 2.3 to 2.8 times | 13 to 19 times | Not reached |
| Half of the nodes done, s | 165, 165, 199 | All at the end | 3.5, 3.5, 3.7 | 38, 33, 42 | All at the end |
| 90% done, s | 165, 165, 199 | | 5.4, 5.6, 6.5 | 43, 34, 44 | |
| The last done, s | 165, 165, 199 | | 5.8, 5.6, 6.7 | **96, 64, 82** | |
| Read p50; p99, ms | | 2.6 to 3.9; 117, 264, 87 | 21, 3, 332; 791, 82, 2,282 | | 6,100 to 10,500; 7,200 to 11,700 |
| Write p50; p99, ms | | 556 to 844; refused | 225 to 247; refused, 1,639, refused | | 496, 392, refused; refused |
| Failed reads; writes, all `overloaded` | None | 0, 27,876, 0; 2.6 to 3.2 M | 0, 0, 2; 268,355, 0, 96,007 | | 253, 0, 52; 0.7 to 2.3 M |
| *Until 90% were done:* | | | | | |
| Time with a runnable thread | 65 to 68% | 90 to 93% | 97 to 99% | 87 to 90% | 97 to 99% |
| Time waiting only for the disk | **26 to 30%** | 4 to 7% | 0 to 1% | 2% | 0 to 2% |
| Time waiting for messages or timers | 5% | 1 to 3% | 1 to 2% | 8 to 11% | 0 to 2% |
| Cores used by all nodes | 7.0 to 7.6 | 12.4 to 12.8 | 13.2 to 14.6 | 19.3 to 20.6 | 13.9 to 15.6 |
| Threads waiting for a core | 3.8 to 4.1 | **9 to 11** | **11 to 14** | 7 to 10 | **16 to 19** |
| CPU time on sockets; on files | 7 to 8%; 5 to 6% | 9%; 4 to 5% | 4 to 7%; 1 to 10% | 1%; 8% | 7 to 8%; 1 to 3% |
| Written to the disk, MB/s | 622 to 724 | 513 to 601 | 289 to 737 | 312 to 388 | 399 to 596 |
| **Why the last was last** | No tail | No tail | It received rebalanced leases | More work: it had been killed before | No tail |

## How it was counted

- **The limit of the load** is three copies of 275 bytes per row, or 33 GB, written once. The disk wrote and synced a gibibyte at 1,229 to 1,663 MB/s before each run. Its sustained rate may be lower, and was not measured.
- **The limit of the mix** uses the [estimated floors](main-job.md#stages-and-their-floors): 0.6 µs per read, and 4.4 µs per write and replica. The disk would need 99 MB/s.
- **The limit of a failover** is the dead node's liveness of 3 s, less one heartbeat interval. It is the protocol's, and no hardware shortens it.
- **The limit of a restart** is an estimate: those 3 s, and 0.4 µs for each of 120 M rows, on 32 cores, to fill the caches.
- **A node is done** at 99% of its writes, reads or gained leases, or when it is ready. With nine nodes, 90% is the eighth.
- **The states** are samples of each thread in `/proc`, every 36 ms. The cores and the wait for them are the scheduler's counters. The shares of sockets and files come from CPU profiles of one node; the rest of its CPU time is computation.
- **Latency** counts from the scheduled start, so at twice the mix it includes the generator's backlog. "Refused" means that the quantile falls among failed requests.

## What it shows

1. **The load writes too much.** The nodes wrote 110 to 124 GB for 33 GB of rows, and waited only for the disk for over a quarter of the time. Even at the disk's full rate, that volume takes 72 to 101 s.
2. **Right after the load, the cluster refuses over a third of the customer's writes.** The nodes still wrote five to six times the 99 MB/s that all writes would need. The likely cause is the backlog of compactions; the reason in the refusals was not recorded. Commit 27f54bb7 [refuses writes too](cost-of-fixes.md#at-the-customers-size).
3. **Under the mix, nodes are busy, and rarely wait for each other.** They compute for over 85% of their CPU time. The generator takes another 10 to 12 cores, so about one thread waits for a core per thread that runs. Separate machines would not have that wait.
4. **The only long tail is the restart's.** In all three runs the last node was the one that had missed the failover's writes. It used 234 to 328 s of CPU time, against 75 to 140 s for the median node. Its own profile was not taken.
5. **The failover's last nodes took over no range.** They were in the dead node's region, which has no other replica of its ranges, and gained about 2,300 leases each. The median node gained 3,500 to 8,400.

No speed work has followed from this yet. The measurements point first to the bytes written per row, and then to the CPU time of a start and of a catch-up.
