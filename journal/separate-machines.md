# Runs on separate machines

## The questions

One machine of 32 cores cannot give 450 loaded nodes enough CPU time to keep their heartbeats, and it cannot drop unsynced writes as a power loss does. So these questions were left:

1. After a power loss on all of 450 loaded nodes, does the last request fail within 10 s of the restart, with one election of the system leader? Commit 5fbf26e had 11 leaders, and still failed reads after 40 s.
2. At that size, does the loss of a machine, of the system leader's machine or of a region fail no request elsewhere?
3. Does every node open its log, which now syncs with one write, after losing its unsynced writes?
4. Do 30 machines, each with its own disk and network, serve the full rates on 15 times their memory while the data grows? One machine has the cores and the disk for only a tenth of that.

The first three need the 150 machines of the earlier run, so that the figures are comparable. The fourth needs 30.

[Benchmarks](../docs/benchmarks.md) has the results. No answer was wrong in 61 M checked reads and 38 M writes on 450 nodes, or in 232 M reads and 139 M writes on 30 machines.
The 450 nodes ran first, because the repair fixes that the 30 machines needed were not ready. Neither cluster ran the final commit.

## 450 nodes

Each restart also deleted the boot markers, as a reboot does. All 456 starts after a power loss opened their logs. That power loss never tears a block of 4 KiB, so it does not test a partly written sector.

| Seconds after the restart of all nodes | What happened |
|---|---|
| 0 to 4 | The system voters rebuilt the directory from their snapshots. On one machine that takes 1.5 s of CPU time, because each of the 250,000 descriptors goes through the general merge |
| 6 | The first leader was elected, after its restart check |
| 9 | No machine had a clock that had kept running, so the leader waited 3 s for one, and then stepped the cluster time |
| 10 | A second voter of the same machine took over the leadership. The logs do not say why |
| 13 to 16 | Nine tenths of the nodes became ready, and the last after 22 s |

A bulk load of the directory and a shorter wait for clocks would together about meet the 10 s. Neither was built: the wait protects the staleness promise.

The system leader's machine held two of the five voters, because the nodes had no `--zone`. Its failover was an election followed by the wait for the dead nodes' epochs, hence writes of 4.9 s.
The region that was cut off held the leader by then, with the same effect: three writes reached their timeout of 5 s.

Without a fault, up to 1.5% of one region's reads left it. One machine there had round trips delayed by 200 ms, and its nodes were rightly degraded.
Two minutes after the restart, six nodes lacked a connection to one or two peers, and had them at the next look. The cause was not traced.

## 30 machines

The first 180 M rows loaded in 132 s, which is 1.4 M rows a second. The rest loaded at about 1.3 M a second beside the main job, and 1,200 ranges became 5,500.

| Observation | Explanation |
|---|---|
| 4 to 12% of the reads left their region | Nine tenths of them were no hedges: clients had limited a node that was slower than the next region. Stalls from CPU steal are the likely cause, but no run without steal confirms it |
| A node used 1.6 cores for 50,000 reads and 12,000 applied writes a second | Cache misses were 35% of a profile, rewrites of tables 18%, and the store's thread 10% |
| After the bulk load, each node's free space fell by about 4 GiB for 15 s | That matches a merge's copy of two retention periods of writes. Most disks became low in turn. One node lost half of its replicas before its space returned, and the moves took five minutes to settle |
| One node's applies lagged by 45 s during the bulk load, and one node reached 2.2 GiB | Not traced |
| In the rolling upgrade, three nodes of the farthest region became ready only by the startup timeout, while they lagged by up to 14 s | All failed writes came after that, while three nodes of another region had stalls of about 2 s. The retained log is a share of `--memory`, so the lagging nodes probably needed snapshots. The timeout now counts from the catch-up's last progress, which has not run on these machines |
| The replacement ran in waves of about 45 ranges, with three to five senders at a time | Each sent 42 MB/s over 66 ms, or 20 MB/s over 146 ms. Both are 2.9 MB per round trip, which suggests the kernel's window for one connection |

No backup ran there, because the machines shared no storage.

## The questions of the second runs

5. Why did the rolling upgrade fail writes, and the replacement run in waves? Neither happens on one machine, whose loopback has no window per round trip. Nine machines with the same load per node should show both.
6. Do the fixes of the first runs' finds hold on the 30 machines and on the 450 nodes, with the final code?

## The second runs

The sections above describe commit 846f2e48. Its full restart took 14 s with two leaders, its rolling upgrade failed 8,948 writes, and its growth 39,234.

Nine machines with `--memory 1280MiB` were loaded to within 2.5 GB of their reserve. History and catch-ups then made the disks low in turn, and 30% of the writes failed during a rolling upgrade.
So the 30 machines got 4 GiB and less data, and their figures are not comparable with the first run's.

Their upgrade exposed [repeated Raft windows](bugs/rejections-repeat-the-window.md): nodes sent 5 to 29 GB where about 5 were needed. With the fix on all nodes, restarts failed no write. The upgrade itself was not repeated.
In the burst, failed reads ranged from none to 883,000 by generator, so the generators were probably too small.

On 450 nodes, the first leader came 4 s after the restart, instead of 6. It and its successor were each silent for over 600 ms, and were replaced. The cause was not traced.
