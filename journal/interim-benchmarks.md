# Interim benchmarks

These figures guided the work after commit 5fbf26e. Most are short runs on a busy machine, and [the benchmarks](../docs/benchmarks.md) supersede them. **Bold** figures missed their target.

## Two suspected regressions

**Read p99 beside 30,000 commits a second** seemed to have grown after commit 7dc3c3af, in the table below. Three alternating runs of 10 s on an otherwise idle machine did not confirm it.
That commit had 469, 18 and 19 ms, at 12, 2 and 0% of CPU steal. Commit 74e3e7ac had 185, 101 and 6 ms, at 13, 7 and 0%.

**The main job at 800,000 reads a second** served 1% more, 14% fewer and 6% fewer reads per CPU-second than 5fbf26e, while other benchmarks used half of the machine.
Alone on the machine, in the other order and with half the retention, it served 1, 12 and 2% more. At 100,000 reads a second it served 7 to 22% fewer in three pairs, which was neither repeated nor profiled.

## Beside Valkey and MongoDB

Commit bd0112e, Valkey 9.1 and MongoDB 8.3 each ran on three nodes of one core, with 200,000 rows, synced replication and no delay between nodes.
[The method](../internal/tools/workload/README.md#the-comparison-with-valkey-and-mongodb) lists the shapes and settings. Valkey serves no snapshot.

```sh
taskset -c 3-7 go -C benchmarks/stores run . --rows 200000 --valkey PATH --mongod PATH
```

Cells are µs of all nodes' CPU per read, as the median (range) of three alternating runs. The four shapes ran at once on separate cores.
CPU steal reached 21% for Tidemark and 35% for Valkey. No request failed. The ratio is Tidemark's reads per CPU-second over Valkey's.

| With writes | Tidemark | Valkey | MongoDB | Ratio | Target |
|---|---|---|---|---|---|
| Batches of 256 | 3.4 (3.0 to 3.6) | 2.6 (2.2 to 2.8) | | **0.76** | 2 |
| Shared clients, 2,048 blocking callers | 4.0 (3.7 to 4.2) | 3.2 (2.8 to 3.7) | 293 (284 to 294) | **0.79** | 2 |
| 512 clients with one request each | 28 (27 to 29) | 19 (17 to 21) | 324 (309 to 404) | **0.67** | 1.1 |
| The same at 10,000 reads a second | 97 (96 to 101) | 63 (62 to 66) | 312 (305 to 329) | **0.65** | 1.3 |

In the last row, read p99 was 5.5 to 6.3 ms for Tidemark and 13 to 22 ms for Valkey. MongoDB reached only 6,500 to 8,100 reads a second.

| Reads alone | Tidemark | Valkey | Ratio |
|---|---|---|---|
| Batches of 256 | 0.58 (0.53 to 0.60) | 1.27 (1.22 to 1.33) | 2.2 |
| Shared clients, 2,048 blocking callers | 0.95 (0.87 to 1.08) | 1.57 (1.52 to 1.72) | 1.7 |
| 512 clients with one request each | 21 (17 to 23) | 15 (14 to 16) | 0.69 |
| The same at 10,000 reads a second | 79 (71 to 86) | 58 (54 to 61) | 0.74 |

### gRPC, HTTP and TLS

The same commit and command with `--read-nodes 1 --retention 10m`, in three runs without CPU steal. Cells are µs of CPU per request in a closed loop.

| Request | 512 connections | The same with `--tls` | One shared connection | Target |
|---|---|---|---|---|
| An epoll echo server | 8.4 (7.2 to 8.6) | | | |
| gRPC get | **25** (24 to 28) | 35 (33 to 37) | 7.1 (6.7 to 7.7) | 1.5 times the echo |
| HTTP get | **37** (34 to 38) | 40 (36 to 44) | | 1.5 times the echo |
| gRPC get of 32 keys | **59** (50 to 65) | | 30 (29 to 39) | 45 |

- **Forwarding.** `benchmarks/workloads/gateway-mix.yaml` through the HTTPS gateways of nine nodes, at 5,000 reads a second without writes, takes **253 to 286 µs** per read, against a target of 110.
  With three times that rate for one second in three, the p99 of all reads was 2.0 to 2.4 ms.
- **Many clients.** With `--tls --clients 9000 --ranges 100`, Go clients that start within 9 s were all served by three nodes after 9 to 18 s.
  At 10,000 reads a second, p99 was then 3.8 to 6.4 ms. With `--memory 1GiB`, no node exceeded 577 MiB.

The [journal](real-clients.md) has the profiles and the floors.

## While versions expire

Three nodes, 5,000 ranges and 800,000 keys, at 800,000 reads and 64,000 writes a second. This retention makes merges four times as frequent as the command's default.

```sh
go run ./benchmarks/steady --baseline PATH --repeats 3 --reads-per-second 800000 --pacing-interval 500us --retention 5s --warm-up 20s --duration 20s
```

The target of 450,000 reads per CPU-second is **missed**. Each row is one alternating pair.

| CPU steal | Commit 5fbf26e: reads per CPU-second | Commit ebb6941 | Read p99 of each, ms |
|---|---|---|---|
| None | 226,921 | 257,943 | 5.0, 4.1 |
| None | 252,917 | 283,337 | 4.1, 3.9 |
| 44 to 46% | 182,615 | 185,877, and **59,908 requests failed** | **329, 1,166** |

## Commits and increments

`go run ./benchmarks/transactions --duration 5s` runs nine nodes with 1,000 ranges. It compares commits of four keys with the same keys as a batch of independent puts.
Clients are in all three regions, and the written keys have Zipf 0.3. CPU time is that of all nodes, beyond that of the reads alone.

Through the Go client, with 2 M keys, 100,000 reads and 30,000 commits offered a second. Cells list three alternating runs in order. No read failed.

| Measure | Commit 7dc3c3af | Commit 49497d27 | Target |
|---|---|---|---|
| CPU steal during the commits, % | 14, 6, 0 | 9, 5, 1 | |
| Commits completed per second | 15,000; 29,600; 29,700 | **27,200; 27,900**; 29,400 | 30,000 |
| Failed commits | 49,230; 0; 0 | 8; 2; 0 | |
| Median latency, ms; that of the puts is 219 to 231 | 2,540; 393; 304 | **593; 572; 342** | 20 more than the puts |
| CPU per commit, µs | 680, 407, 425 | 432, 440, 434 | |
| Times that of the puts | 2.5, 2.2, 2.0 | **3.1**, 3.0, 3.0 | 3 |
| Read p99, ms | 2,529; 121; 16 | 245; 157; 124 | |
| Follower hits, % | 91.2, 99.2, 100 | 100, **95.8**, 100 | 99.99 |
| A node is killed: longest read, ms | 591, 168, 149 | 408, 315, 253 | 500 |
| Commits that fail in the next 5 s, % | 34, 33, 19 | 37, 37, 26 | |

The [fix for the backlog of a failover](transaction-clients.md#the-backlog-of-a-failover) does not prevent those failures at this rate, which is about the most that the healthy cluster completes.
At 15,000 a second and before that fix, commit e5a1ab8 had a median of 224 to 227 ms, and 6 to 9% of its commits failed after the kill. That rate was not measured again.
With Zipf 0.99, [the hottest key](../docs/transactions.md#contention) limits the rate: in one run each, the median was 215 ms at 10 commits a second and 517 ms at 30, and most failed at 300.

Through gateways, with 500,000 keys, 3,000 commits and 10,000 reads a second, in one run each at commit f13a96e. The increments are 20,000 a second of one key, and none failed:

| Interface | Median latency: commit; puts | CPU: commit; puts | Increments: p99; CPU |
|---|---|---|---|
| Pipeline | 220 ms; 218 ms | 2.8 ms; 1.0 ms | 240 ms; 140 µs |
| Unary gRPC | 219 ms; 217 ms | 2.5 ms; 1.0 ms | 231 ms; 163 µs |
| HTTP, with a request for each put | 220 ms; 218 ms | 3.0 ms; 3.0 ms | 397 ms; 327 µs |
| Go client, in the runs above | | | 233 to 239 ms; 44 to 47 µs |

## Backup and restore

`tidemark backup` and `tidemark restore` of 4 M sample rows, or 1.1 GB, with a directory on the nodes' one disk. The nodes had `--memory 2GiB`, and shared 10 cores of a busy machine.

| Measure | Result | Target |
|---|---|---|
| Full backup of three nodes; one run | 9.7 s, 677 MiB | |
| The next backup, with one change | 183 ms, 28 bytes | In proportion to the changes |
| Restore into one node; nine runs, with 6 to 30% of CPU steal where it was recorded | **41 to 69 MB/s** | 200 MB/s |
| `import` of an export of the same rows into one node, with its check of the file; one run, with 27% of CPU steal | **28 MB/s** | 200 MB/s |
| Bytes written per byte until the command ends: restore; import | **2.1; 2.2** | 2 |

## The main job before commit 2d09ae0a

Here the previous release is 5fbf26e.

Alone on the machine, the cost is about that of the previous release. Beside other work it was up to 22% less efficient. The target of 450,000 reads per CPU-second, at 800,000 reads a second, is **missed**.

| Thousands of reads per CPU-second | Commit 379097b | Commit 5fbf26e | Later commits |
|---|---|---|---|
| 800,000 reads a second, alone on the machine | Not run | 268, 240, 240 | **272, 269, 244** |
| 800,000 a second, on 16 cores | Not run | 288, 314, 282 | **289, 270, 266** |
| 100,000 a second, on 16 cores | 16, 16, 17 | 88, 86, 85 | 78, 80, 66 |
| 100,000 a second, alone on the machine | Not run | 86, 98, 91 | 99, 88, 93 |

No request failed, and CPU steal was at most 2%. Read p99 is now 1.7 to 4.7 ms, against 2.0 to 5.5 ms for the release and 20 ms for the first version, which needs six cores for the low rate.

```sh
go run ./benchmarks/steady --baseline PATH --repeats 3 --pacing-interval 500us --reads-per-second 800000 --retention 5s --warm-up 15s --duration 20s
```

That is the first row, at commit 77dc25c5: three nodes, 5,000 ranges and 800,000 keys, measured for four retention periods. The next two rows are commit c84b7322, and the last is 5ae98c23.
The second has `--retention 10s --warm-up 30s --duration 40s`, the third `--warm-up 10s`, and the last `--warm-up 25s`. The default retention of 20 s merges less often.

## 512 clients at commit 265a2529

A read took 29, 25 and 23 µs of CPU time, against 19 µs in each run of Valkey. At 10,000 reads a second it took 104, 99 and 95 µs, against 75, 74 and 74 µs.

## The target's load before commit 2d09ae0a

In one run of commit db19698d without CPU steal, no request failed and no answer was wrong. While a region's only node is down or lacks a range, that region reads from another, which sets the p99.

| Phase, in order | Duration, s | Read p99, ms | Longest read, ms | Follower hits, % |
|---|---|---|---|---|
| Rolling upgrade from commit 846f2e48 | 35 | 73 | 158 | 55.0 |
| No event | 10 | 3.5 | 11 | 100 |
| Three times the load | 10 | 5.8 | 17 | 100 |
| Full backup | 24 | 7.3 | 75 | 100 |
| A node is killed, erased and replaced | 34 | 71 | 95 | 67.9 |
