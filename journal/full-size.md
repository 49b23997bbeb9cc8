# Where the time goes at full size

The [baseline](thirty-machines.md) is release 0.6. The [slice](slice.md) has one client connection per node, two peers and one shared disk, so it cannot answer these questions.

## First run: after the catch-up stream and the asynchronous reads

**Questions**, written before the run. They need 30 machines, because they concern 11 GB and 25,000 replicas a node, with 30 client processes and real peers.

1. Does a region's outage of 40 s now cost about the missed bytes, and how long do its reads stay remote?
2. Does the load finish, and for which purposes does it write its bytes?
3. Which parts take the CPU time of the mix, and of a restart of all nodes? The next redesigns start from those profiles.

**Method.** Commit 7eef41f6, one run of `benchmarks/fullsize` on the baseline's kind of machines, but on another day: so it is no ratio to release 0.6. It took 141 core-hours.
The machines lost 1.1 to 1.5 of their 8 cores to steal on average, and single ones over 4. Their disks wrote 285 to 496 MB/s at the start, but some fell to 15 MB/s for minutes, probably because of other tenants.

**No answer was wrong.** In `writes`, I stopped the nodes before the generators had read their keys back, so a lost write of that run could have gone unnoticed. The phases ran in this order.

| Phase | Result | Limit | Half; 90%; last | Runnable; only disk; asleep | Cores; disk MB/s written, read | Why the last was last |
|---|---|---|---|---|---|---|
| Load 120 M rows | 172 s, and 45 GB written for 11.4 a node. One loader failed at its start (1) | 28 s | 158; 160; 160 s | 82; 3; 15% | 1.3; 210, 27 | No tail |
| The mix, just after it | **23,400 reads per CPU-second; 90% hits.** 79,007 of 135 M reads and 15,785 writes fail | 85,000; 100% | Read p50 9.2 ms, p99 150 ms | 97; 3; 1% | 2.1; 112, 94 | Slow disks (2) |
| The same requests again, with `nearest_only` | 32,300; 99.7% hits. 24,552 reads fail | | 6.1 ms, 126 ms | 95; 1; 3% | 1.6; 107, 45 | |
| The same requests again | 36,100; 99.6% hits. None fails (3) | | 6.0 ms, 60 ms | 94; 1; 5% | 1.4; 84, 32 | |
| A node is down for 60 s | **Ready and local after 16 s.** 0.41 GB of catch-up. 4,915 reads and 14,866 writes fail, mostly when another node's disk stalls | 6 s | One node | 95; 1; 5% | 2.2; 137, 77 | It lost 1.9 cores to steal |
| Three times the mix | **11.3 M of 270 M reads and 4.1 M of 21.6 M writes fail**; 81% hits | None fails | 55 ms, 5 s | 99; 1; 0% | 2.9; 80, 95 | A collapse (4) |
| A region is cut off for 40 s | 8.7 GB of catch-up for 4.9 GB missed | 5 s | **14; 93; over 125 s** | 95; 4; 1% | 1.9; 82, 80 | Snapshots of the hottest ranges (5) |
| All nodes restart | Most requests fail for 13 s after the start, and some for 37 s | 2 s | 46; 65; over 87 s until ready | 98; 1; 1% | 2.7; 57, 124 | Cache fills of 41 to 62 s |
| 720,000 writes a second | 518,000 accepted | All | Write p50 452 ms; p99 refused | 99; 0; 0% | 2.8; 131, 68 | Not traced |

1. **The load finishes, at six times its limit.** A node wrote 13 GB of log, 12 of checkpoints, 8 of joins, 7 of merges and 4 of compactions. The loader failed in `bench`'s search for foreign rows, which did not retry; it then loaded its share alone in 29 s.
2. **Ten nodes were degraded by their syncs**, while the load's compactions ran. A node moves all of its 9,000 leases even for syncs of 43 ms, beside round trips of 64 ms.
   One node with a disk of 15 MB/s started 70,000 elections in two minutes, and was mostly ready although it refused most follower reads.
3. **A flaw of the method, and of the baseline's.** Each run sent the same sequence of keys, so later runs found even their rare keys in the cache: 1 to 2% misses, against 14% as soon as a run outlasted the earlier ones.
   So the baseline's "29,000 to 44,000 with a warm cache" is too high, and so is the second load of the [slice](slice.md). Each `--start-at` now selects other requests.
   Even without misses, a node took 1.2 cores for 50,000 reads a second: system calls 31 to 34%, the scheduler 17 to 19%, the store's thread 15 to 17%, and compactions or merges 9 to 15%. Wake-ups come first at this size.
4. **A dozen slow nodes stopped the healthy ones.** One healthy leaseholder fell from 12,500 to under 1,000 writes a second. Its pending bytes rose from 2 to 51 MB, and it refused up to 250,000 requests a second, mostly reads that had fallen back to it.
   The likely cause is that ranges with two slow followers fill the budget that all ranges share.
5. **The stream works, and its fallback does not.** One returning node got 193,000 entries in about 15 s. But 360 of its replicas, with a third of its reads, took snapshots at 8 a second. The last node had one of the slow disks.

## Second run: after the loop, block files and the admission by followers

**Questions**, written before the run. No local model reproduced the collapse of the burst, the slow snapshots or the long restart, so their fixes are unmeasured.

1. Does the burst still collapse? How long do a node's return, a region's return and a restart of all take now?
2. What do the load and the mix cost now, with new requests in each run?
3. Does placement by reads and bytes, which is on by default, move replicas without need?
4. Added during the run: what does release 0.6 take for the same mix on the same machines? They have other processors than the baseline's, so the figures cannot be compared otherwise.
