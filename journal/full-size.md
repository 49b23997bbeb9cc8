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

**Method.** Commit 82b8e3e0, and then release 0.6 on the same machines, with a load of its own. One run each, not alternating, because a disk holds only one copy of the data. Together they took 178 core-hours.
Both had the new build's generators, whose loader and routing help 0.6. The machines lost 0.3 to 0.7 cores to steal, and their disks wrote 207 to 350 MB/s. **No answer was wrong, and every key was read back.**
The samples of one server were too large to fetch, so the last four columns may omit it.

| Phase | Result | Limit | Half; 90%; last | Runnable; only disk; asleep | Cores; disk MB/s written, read | Why the last was last |
|---|---|---|---|---|---|---|
| Load 120 M rows | 149 s, and 2.1 bytes per byte before its merge | 45 s | 136; 137; 137 s | 71; 2; 28% | 1.1; 188, 0 | No tail among the nodes. One region's loaders ended 25 s earlier |
| The mix, just after it | **24,300 reads per CPU-second**; 99.2% hits. None fails | 85,000; 100% | Read p50 7.1 ms, p99 79 ms | 97; 1; 1% | 2.1; 128, 125 | The load's merge |
| The mix again, for 45 s | **30,300**; 98.0% hits. None fails | | 6.7 ms, 76 ms | 94; 0; 5% | 1.7; 49, 49 | That merge had not ended on all nodes |
| Three times the mix | 47,000. **971,000 of 270 M reads and 473,000 writes fail**; 89% hits | None fails | 25 ms, 920 ms | 100; 0; 0% | 3.2; 85, 117 | Half of the nodes were degraded, mostly by CPU |
| A node is down for 48 s | None fails. Ready and local after **13 s**; 1.2 times the missed bytes | 6 s | One node | 83; 2; 15% | 1.6; 125, 49 | |
| A region is cut off for 40 s | No read fails. 4.7 GB of catch-up for 4.9 GB missed; [the report first counted 8.6](recovery-on-real-machines.md#a-catch-up) | 5 s | **10; 13; 13 s** | 96; 0; 4% | 2.0; 103, 41 | It lost 3.4 cores to steal |
| All nodes restart | Most requests fail for 10 s after the start, and **the last after 31 s** | 2 s | 13; 32; 34 s until ready | 98; 0; 1% | 3.3; 44, 136 | [It lost half of its cores to steal, and repeated its elections](recovery-on-real-machines.md) |

Two minutes after the region's return, 5,853 writes failed, while two nodes were degraded for lack of disk space. The 30 disks had about 24 GB each.

| On the same machines | Release 0.6 | Now | Ratio; target |
|---|---|---|---|
| Load: time; bytes per byte until its end | 145 s; 3.0 | 149 s; 2.1 | **Missed:** 100 s |
| First mix: reads per CPU-second | 16,900 | 24,300 | **1.44; 2** |
| Second mix | 16,100 | 30,300 | **1.88; 2** |
| Its failed reads and writes; hits; read p99 | 344,957 and 377,334; 92.9%; 159 ms | None; 98.0%; 76 ms | **Missed:** 99.5% |
| Three times the mix: failed reads and writes | 22.1 M and 12.8 M | 0.97 M and 0.47 M | **Missed:** none |

1. **The burst no longer collapses**, and 0.6 collapses on these machines. So the first run's collapse was probably no regression. Half of the nodes still report a lack of CPU time while they use about 3 of 8 cores, beside the tunnel; one loop and one store thread are the suspects.
2. **Misses are now the largest cost.** In the second mix, three nodes' profiles give the loop 50%, of which lookups of misses are 26 points and sockets 11. Merges take 18%, the store's thread 10%, and the scheduler 6% instead of 18%.
   A miss that the page cache answers is read inline, with one system call per block: `fillBuffer` takes 12%.
3. **Placement by load is quiet.** In the second mix, nine nodes took one snapshot each.
4. **The load is not limited by the nodes**, which sleep for 28% of the time and use half of their disks' rate. It was not traced.

## Limits, on nine servers

**Questions**, written before the run. Each concerns one node's share of the full size, with its own disk and cores, so nine servers with 30% of the rows and of the load answer them. One machine cannot: three such nodes would share one disk.

1. Where are the ceilings of reads, of writes over all ranges, of inserts, of multi-key gets and of scans, and of gRPC and HTTP with TLS?
2. What happens when a machine fails at three times the load, and when one is slow?
3. What do an outage beyond the retention, a replaced disk and a backup cost?
4. Does a loaded cluster upgrade from 0.6 without a failed request, and do standbys keep the reads local through a rolling restart?

**Method.** Commit b0520663, one run each, in the order of the table: 36 M rows in 75,000 ranges, and 50,000 reads and 4,000 writes a second per server unless a row says otherwise. It took 121 core-hours.
The machines lost up to 3 of 8 cores to steal, and their disks of 24 GB wrote 263 to 486 MB/s. **No checked answer was wrong.** Rates are per server.

| Run | Result | What limits it |
|---|---|---|
| Load | 176 s, against a limit of 38. Nodes use 0.7 cores | The nodes at both ends of the 146 ms link; see [loads](bulk-loads.md) |
| The mix | 32,700 reads per CPU-second; 99.96% hits | A quarter of the reads miss the cache |
| All nodes restart | Requests fail for 5 s after the start; ready after 8 to 11 s | So the 31 s at full size were not the restart's own: one node had lost most of its cores to steal |
| Three times the mix | 127,000 of 57 M reads fail; 95% hits | **The client.** No node refused anything. Clients refused the reads for a node that steal had slowed, although other replicas were idle |
| A region is cut off for 24 s | 1.1 times the missed bytes; caught up after 8 s | |
| A node is down for 20 s at three times the mix | No write fails; 80,000 reads do, in the client, after its return. Ready after 22 s | The catch-up's 75 MB/s |
| A node runs for a tenth of the time | 50,000 reads and 4,000 writes fail in the first 5 s | The client for reads. For writes, the node sheds only 220 leases a second |
| 200,000 and 300,000 reads | 200,000 and 270,000 are answered, on 3.8 cores | Steal, and the generators at the higher rate |
| 1% gets of 32 keys and 1% scans of 100 rows | 17,700 requests per CPU-second; none fails | The scans |
| 6,000 gets of 32 keys; 2,000 scans of 100 rows | 16 µs per row in both, on 3.1 and 3.3 cores. 103 scans fail | Scans read the base one block at a time |
| 12,000 writes over all ranges | None fails | |
| gRPC; HTTP, at 15,000 reads | 160 µs per read; none fails | Wake-ups and system calls per request. Two thirds are forwarded |
| A disk is replaced | **Unfinished after 140 s**, at 105 MB/s on a disk of 395. No request fails | It slowed from 200 MB/s to under 50 |
| A full backup to one S3 server | 124 s; no request fails; read p99 19 ms | |
| A node is down for three times the retention | 1.16 times the missed bytes; ready after 24 s, against a limit of 13 | 10,181 writes were refused meanwhile, because the backup's history had filled the small disks |
| 108,000 inserts in the whole cluster | 61,000 are accepted | All new keys follow the last one, so one node led them |
| 24,000 and 40,000 writes over all ranges | 21,700 and 20,900 are accepted, on 3 cores and 170 MB/s. No read fails | The nodes' admission of writes. Not traced further |
| TLS, just after a restart | Go client: 22,100 per CPU-second. gRPC at 20,000 reads: 180 µs each | |
| HTTP with TLS, at 20,000 reads | **69% are answered**, with a p99 of 12 s | Not traced; the generators fell seconds behind |
| A rolling upgrade from 0.6, with its clients and `finalize` | **No request fails.** 78 s for nine nodes with 4.6 GB each | |
| Standbys are turned on, without load | 145 s to copy 4.6 GB to each node | One node then [compacted 46 GB](bugs/rewrites-cancel-compactions.md) |
| A rolling restart with standbys | 99.95% hits; no request fails before the last seconds | |

- **My mistakes.** I stopped the nodes before the generators of the last run had read their keys back, so a lost write could have gone unnoticed there; 1,407 writes failed in its last seconds, probably for that reason. A run of the pipeline with TLS started late, and has no result.
- **The disks were too small for the later runs.** 11.4 GB of rows took 16 to 22 GB, and nodes were degraded for lack of space in five runs, which moved leases and replicas.

## Both releases alternately, on nine servers

**Questions**, written before the run. The changes that the last run prompted were measured on one machine only.

1. What is the ratio to release 0.6 when the builds alternate? The idle build's data waits in the tmpfs that limits a server's memory.
2. Do reads still fail in the burst and beside a slow node? What do scans, a catch-up and a replacement cost now?
3. Do TCP's buffers limit the load?

**Method.** Commit 6ff4a923 with its release profile, and release 0.6, both with the new generators and one ascending stream per loader. It took 75 core-hours. The machines lost up to 4 of 8 cores to steal. **No checked answer was wrong.**
A turn is a run of 30 s, and then one of 40 s. Between turns all nodes were killed, the large files changed places, and the page cache was emptied.

| Turn | Release | Reads per CPU-second, in both runs | Follower hits in the second | Its read p99 |
|---|---|---|---|---|
| 1, after its load | 0.7 | 40,700; **44,100** | 99.47% | 34 ms |
| 2, after its load | 0.6 | 23,800; **26,600** | 97.76% | 68 ms |
| 3 | 0.7 | None; **30,900** | 95.25%, and 3,471 reads fail | 72 ms |
| 4 | 0.6 | 23,200; **25,400** | 99.26% | 37 ms |
| 5 | 0.7 | 26,100; **34,400** | 99.49% | 58 ms |
| 6 | 0.6 | No result | | |

**The ratio is 1.66 after a load, and 1.2 to 1.35 after a restart. Twice is missed.** Release 0.6 is also much faster here than on the 30 machines, so part of the earlier 1.88 came from its overload or from those machines.
- Turn 3 lacks its first run, because I started it too late, so its cache was colder. In turn 6 a node of 0.6 was still not ready when I gave the machines back. So there are two turns of 0.6 instead of three.
- Only 0.7 went through a burst, a slow node and scans before its later turns. Its tables then held 16 GB instead of 13, and rewrites and compactions took 8% of the CPU time.

| Run of 0.7 | Earlier build, on other machines | Now | What limits it |
|---|---|---|---|
| Load | 176 s | 160 s (0.6: 166 s); limit 28 s | The busiest connection of the 146 ms link lacked send buffer for 28% of the time |
| Three times the mix: failed reads | 127,000 | 60,000 of 57 M; 95% hits | Clients still refused reads beside a node with 3.6 stolen cores. A distant node's window had fallen to 1, which 9db9d12f fixes; not repeated |
| A node runs for a tenth of the time: failed reads; writes | 50,000; 4,000 | None; 4,150 | Its leases leave too slowly |
| The dashboard's mix, per CPU-second | 17,700 | 27,300; 297 reads fail | |
| Scans of 100 rows, per CPU-second | 613 | 1,003 | |
| A region is cut off for 24 s: until it has caught up; bytes over missed bytes | 8 s; 1.1 | 10 s; 1.01; no request fails | |
| A node is down for 20 s at three times the mix | 80,000 reads fail | **1.5 M reads are refused**, and the node is not ready after 25 s | A second node of that region lost 4 cores to steal, and the same client windows refused the reads. One generator also failed to send 2.9 M |
| A disk is replaced | Unfinished after 140 s | **Unfinished after 112 s**, at 125 MB/s | Not traced. The gain on one machine did not carry over |
