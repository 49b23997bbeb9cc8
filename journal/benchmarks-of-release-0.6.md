# Benchmarks up to commit 9720c0a7

The figures that the manual had at that commit, with the commit and the conditions of each.

Each target has a row, with its method below the table. **Bold** marks a miss. Cells list three runs in order, or give their range, unless they say otherwise.
Builds that are compared ran alternately. Commit 2d09ae0a is the previous release, 5fbf26e the one before, and 379097b the [first version](baseline.md).
Each method names its commit. Most figures under "Real clients" and all under "New operations" precede 2d09ae0a, and were not measured again.

Every run syncs to disk and checks its answers; above 200,000 reads a second it checks a sample of at least 10%. No check found a wrong answer.
Three checks are missing: of the [deletion's phase](#the-targets-load) in the newer run, and of the histories of the rolling restart on [30 machines](#30-machines) and of the [450 nodes](#450-nodes).
Latency is open loop, from the scheduled start, and a failed request counts as a timeout. CPU time is that of all nodes.
Unless stated: one 32-core AMD EPYC virtual machine with about 128 GiB, load generator included; files in the page cache; 256-byte values; Zipf 0.99 point reads, 3 s old;
one write per 12.5 reads; round trips of 66, 64 and 146 ms; clock offsets within 100 ms. Where a method names fewer cores, other work used the rest.

The speed of these machines drifts, so compare figures only within one row. [bench](../internal/tools/workload/README.md) describes the commands.
The journal has [superseded figures](interim-benchmarks.md), and [those of earlier releases](early-benchmarks.md).

## The main job

Cached reads cost no more than in the previous release. The median is 14% better, but within that release's range.

| At 800,000 reads a second | Commit 2d09ae0a | Commit 23f170c2 | Target |
|---|---|---|---|
| Thousands of reads per CPU-second | 232, 276, 240 | **275, 282, 273** | 450 |
| Read p99, ms | 4.7, 3.9, 4.7 | 4.1, 3.8, 3.9 | |
| Read p99.9, ms | 14.7, 8.8, 9.5 | 7.8, 6.7, 7.0 | |

```sh
go run ./benchmarks/steady --tidemark PATH --pacing-interval 500us --reads-per-second 800000 --retention 5s --warm-up 15s --duration 20s
```

That is three nodes, 5,000 ranges and 800,000 keys, measured for four retention periods. The default retention of 20 s merges less often. No request failed, and there was no CPU steal.
The first version was not run at this rate. At 100,000 reads a second, it took [four to five times the CPU time](interim-benchmarks.md#the-main-job-before-commit-2d09ae0a) of commit c84b7322.

## Real clients

| Measure | Result | Target | Status |
|---|---|---|---|
| Reads per CPU-second over Valkey's: batches of 256 | 0.68, 0.77, 0.88 | 2 | **Missed** |
| The same with shared clients and 2,048 blocking callers | 0.66, 0.74, 0.84 | 2 | **Missed** |
| The same with 512 clients of one request each | 0.70, 0.69, 0.76 | 1.1 | **Missed** |
| Those clients at 10,000 reads a second | 0.78, 0.75, 0.80 | 1.3 | **Missed** |
| CPU per gRPC get; with TLS | 36, 25, 29 µs; 37, 28, 45 µs | 1.5 times an echo server's 9.0 to 9.3 µs | **Missed** |
| CPU per HTTP get; with TLS | 51, 30, 27 µs; 44, 41, 49 µs | The same | **Missed** |
| CPU per gRPC get of 32 keys | 65, 61, 58 µs | 45 µs | **Missed** |
| CPU per read through HTTPS gateways, mostly forwarded | 309, 270, 245 µs | 110 µs | **Missed** |
| Their p99 with bursts of three times the rate | 2.7, 2.5, 2.5 ms | 10 ms | Met at this low rate |
| Clients with TLS that start together: until all are served; then p99 | 9 to 18 s; 3.8 to 6.4 ms | 30 s; 10 ms | Met with 9,000; 10,000 not measured |
| Follower hits of reads 500 ms old | 99.98, 99.93, 99.98% | 99.5% | Met |
| Closed timestamp lag in those runs, p99 | 350 ms | 500 ms | Met |
| Gets a second of one process: Node.js; Python asyncio | 75,100 to 110,000; 62,800 to 64,400 | 50,000 | Met |
| Their slowest get while a gateway is frozen, one run | 0.96 s, no error | 1 s, no error | Met |

### Beside Valkey and MongoDB

Commit 265a2529, Valkey and MongoDB each ran on three nodes of one core, with synced replication, no delay between nodes, and a driver on ten other cores.
[The method](../internal/tools/workload/README.md#the-comparison-with-valkey-and-mongodb) lists the shapes and settings. Valkey serves no snapshot. No request failed, and only the first run had CPU steal, of up to 9%.

```sh
taskset -c 6-15 go -C benchmarks/stores run . --server-cores 0,2,4 --rows 200000 --valkey PATH --mongod PATH
```

| CPU per read, µs | Tidemark | Valkey | MongoDB |
|---|---|---|---|
| Batches | 3.2, 2.8, 2.5 | 2.2, 2.1, 2.2 | |
| Shared clients | 4.5, 3.5, 3.3 | 3.0, 2.6, 2.7 | 287, 228, 230 |
| The same without writes | 1.8, 1.1, 1.1 | 1.5, 1.5, 1.5 | |
| 512 clients | 21, 22, 22† | 15, 15, 17† | 347, 281, 331 |
| The same at 10,000 reads a second | 85, 90, 88† | 67, 68, 71† | Overloaded |

† is commit 23f170c2 and Valkey 9.1, without CPU steal, with two comparisons at once on separate halves of the machine. The ratios for 512 clients come from these runs.
In them, batches took 2.3 to 2.5 µs, and shared clients 3.3 to 3.5 µs. Valkey's runs of those two shapes were stopped early, so their ratios are those of commit 265a2529.

### gRPC, HTTP and TLS

The same commit and command with `--read-nodes 1 --retention 10m`, and with `--tls`: 512 connections in a closed loop for 4 s, without writes.
On one shared connection, a gRPC get takes 6 to 9 µs, and a get of 32 keys 38 to 43 µs.

The gateways are those of `tidemark demo --tls --ranges 1000 --keys 200000 --memory 1GiB`, on 16 cores. `bench --interface http` sent `benchmarks/workloads/gateway-mix.yaml` for 9 s,
at 5,000 reads a second without writes. The bursts take one second in three, and the p99 covers all reads.

### Other loads

- **Many clients.** `benchmarks/stores --tls --clients 9000 --ranges 100` at commit bd0112e. The Go clients start within 9 s, and then send 10,000 reads a second to three nodes.
- **Recent reads.** `tidemark demo --ranges 1000 --keys 200000 --memory 1GiB --round-trips 66ms,146ms,230ms` at commit c84b7322, on 16 cores,
  under `bench --staleness 500ms --reads-per-second 20000 --writes-per-second 1600 --duration 20s`.

### Python and Node.js

`clients/python/benchmark.py` and `clients/nodejs/benchmark.ts` ran for 3 s with 512 callers, against `tidemark demo` on a busy machine. In one further run, a node of the client's region got `SIGSTOP`.
Python's blocking client reaches only 4,100 to 4,300 gets a second with 64 threads.

## New operations

| Measure | Result | Target | Status |
|---|---|---|---|
| 15,000 commits a second: median latency above that of plain puts | 7, 4, 5 ms; none fails | 20 ms | Met |
| Their CPU time over that of the puts | 4.1, 3.1, 4.1 times | | |
| A node is killed: longest read; failed commits | 272, 102, 120 ms; 0.6 to 1.0% | | |
| 30,000 commits a second: median latency above that of plain puts | 316, 235, 59 ms; 1.4%, 0.3% and none fail | 20 ms | **Missed** |
| Their CPU time over that of the puts | 2.5, 2.3, 2.8 times | 3 times | Met |
| Follower hits beside them | 100, 99.5, 100% | 99.99% | **Missed** once |
| A node is killed: longest read; failed commits | 501, 952, 253 ms; 53 to 61% | Reads 500 ms | **Missed** twice |
| Increments of one key | 20,000 a second as offered; p99 228 to 236 ms | 20,000 | Met |
| One watch of all keys: p99 lag of changes; of the resolved timestamp | 301 to 369 ms; the same | 500 ms; 1 s | Met |
| 1,000 watches: the same | 281 to 285 ms; 570 to 573 ms | The same | Met |
| CPU time that one watch of all keys adds | 9, 8, 0% | 15% | Met |
| CPU time that 1,000 watches add | 9, 20, -2% | 15% | **Missed** once |
| Count of 40 M cached rows | 0.53, 0.47, 0.45 s | 2 s | Met |
| Deleting an interval of 10 M rows, two runs; of 1 M | 0.31 s; 0.24 to 0.26 s | 2 s | Met |
| Bytes that all nodes write meanwhile | 172 to 188 KB; 115 to 143 KB | A log that does not grow with the rows | Log not measured alone |
| A full backup of 1.1 GB; the next, with one change | 5.7 to 7.8 s, 711 MB; 52 to 76 ms, 4 KB | In proportion to the changes | Met |
| The main job with these unused | [Above](#the-main-job) | Within 3% of the release | **Missed** in six of twelve pairs |

### Commits and increments

`go run ./benchmarks/transactions`, also with `--commits-per-second 15000`, at commit 74e3e7ac. Nine nodes serve 100,000 reads a second beside commits of four keys, or batches of four independent puts.
The written keys have Zipf 0.3. Each period lasts 10 s, in which no version expires. The puts' median latency was 218 to 221 ms, and no read failed.

30,000 commits a second is about the most that this machine completes, so the results follow the CPU steal, which was 13, 7 and 0%. Read p99 was 185, 101 and 6 ms, against 4 to 6 ms at half the rate.
The journal has the failed commits of [a later build](bugs/commits-collapse-at-capacity.md). With Zipf 0.99, [the hottest key](transactions.md#contention) sets a far lower limit.

### Watches

`tidemark demo --nodes 3 --ranges 1000 --keys 200000 --memory 4GiB --retention 5s` at commit c84b7322, on 16 cores,
under `bench --writes-per-second 120000 --reads-per-second 0 --warm-up 10s --duration 20s --watches N`. No write failed. Without a watch, a write took 23 to 24 µs of CPU time.

### Counts and deletions

Both time the command line's `count` or `delete-range` of `shipment/`, at commit 77dc25c5, on 9 to 12 cores. The deletion of 1 M rows is commit c84b7322, on 16.
The deletions ran on `tidemark demo --nodes 3 --ranges 200 --memory 4GiB`, and the counts on `--nodes 1 --ranges 1000 --memory 48GiB`.
The table has the 25th count. The cache fills gradually: the first count took 4.1 to 5.0 s, and the ninth under 2 s.

## Failures

| Measure | Result | Target | Status |
|---|---|---|---|
| Three nodes, 250,000 ranges, one is killed: failed requests; longest read | None; 309, 616, 103 ms | None; 250 ms | **Missed** twice |
| Its restart, until it is ready | 8.3, 7.8, 4.9 s | 15 s | Met |
| Three nodes, 1 M ranges: until a new cluster is writable | 35.5, 31.6, 27.7 s | 30 s | **Missed** twice |
| The same after all are killed | 29.8, 27.5, 28.7 s | 30 s | Met |
| [27 nodes](system-leadership.md#on-27-nodes), the system leader's host freezes: failed requests; longest read; longest write | None; 97, 98, 94 ms; 3.4, 3.2, 3.4 s | None; 250 ms; 3.5 s | Met at this size |
| 450 nodes: power loss on all or on one machine, and a region cut off | [Below](#450-nodes) | | **Missed** |
| Rolling upgrade | None fails [on three nodes](#the-targets-load); requests do [on 30 machines](#30-machines) | None fails; reads 250 ms | **Missed** on 30 |
| Rolling restart behind HAProxy, [in four runs](names-proxies-containers.md#latency-behind-a-load-balancer): failed requests; longest 3 s read | None; 11, 29, 18, 23 ms | None; 250 ms | Met |
| The same behind nginx | None; 19, 29, 26, 471 ms | The same | **Missed** once |
| DNS fails for an hour, [in one run](names-proxies-containers.md#an-hour-without-dns) | None of 42,035 requests fails | No effect | Met |

### Many replicas on three nodes

`go run ./benchmarks/profile failover --duration 12s --warm-up 3s`, and `profile start`, at commit beb4d30b, on 12 cores that other tests also used. The failover has 5,000 reads and 400 writes a second.
Every range was writable 3.9 to 4.6 s after the kill, and the restarted node had 90% of its leases after 17 to 40 s.

## Data larger than memory

Most of these runs are shorter than the others, and have 3.9 GB per node, where the targets are for 10 GB.

| Measure | Commit 5fbf26e | Result | Target | Status |
|---|---|---|---|---|
| CPU per uncached get | 16.1, 14.6, 14.1 µs† | 13.4, 13.3, 13.1 µs | 12 µs | **Missed** |
| CPU per get of 32 keys | 500, 441, 425 µs† | 410, 384, 392 µs | 300 µs | **Missed** |
| Disk bytes per miss, cold files | 7.7, 7.8, 7.9 KB† | 5.1, 5.3, 5.4 KB | 5 KB | **Missed** |
| Disk reads per miss | 1.01, 1.02, 1.02† | 1.02, 1.02, 1.02 | 1.1 | Met |
| CPU per miss, cold files, at 10,000 gets a second | 246, 242, 241 µs† | 244, 223, 249 µs | | |
| p99 of 60,000 gets a second, cold files; failed requests | 381, 21, 15 ms; 1,462 in the first run† | 6.5, 6.4, 7.3 ms; none | 10 ms; none | Met |
| CPU per get 150 s in the past | 29, 25, 30 µs† | 21, 17, 24 µs | 25 µs | Met |
| The first scan behind 1 M deleted or expired keys, in storage | | 0.2 to 1.9 ms | 2 ms | Met |
| p99 of 20,000 gets a second | | 1.2, 0.9, 116 ms | | |
| The same beside an export | | 4.4, 4.0, 158 ms | 2 times | **Missed** |
| The same beside eight scans of 10,000 rows | | 3.1, 2.8, 44 ms | 2 times | **Missed** |
| The same beside a count | | 88, 1.2, 70 ms | 2 times | **Missed** once |
| Read p99 beside a backup | | [Below](#the-targets-load) | 2 times | Met in one run, whose reference period had more CPU steal |
| Read p99 in the other regions during a replacement, one run | | 4.0 ms, from 1.1 | 2 times | **Missed** |
| Gets at twice the capacity: longest wait; served by another region | | 205, 185, 183 ms; 0.3, 0.0, 0.0% | 250 ms; 5% | Met |
| Replacing a node, one run | | 248 MB/s | 280 MB/s | **Missed** |
| Restore or sorted import per node; bytes written per byte | | [Below](#restore-and-sorted-import) | 200 MB/s; 2 | **Missed**; met only if values compress |
| One node by size | | [Below](#one-node-by-size) | Flat CPU time | **Missed** |
| Ranges after a purge | | [Below](#the-targets-load) | Merged in 5 minutes | Met for small ranges |

The command is `go run ./benchmarks/large --keys 14000000 --memory 256MiB --phases PHASE`, with three nodes and periods of 3 to 4 s.

| Phase | Commit | Conditions |
|---|---|---|
| `uncached`, `cold` | c6c24416 | † is commit 2d09ae0a. `--max-procs 2` and periods of 5 s, alone on the machine. `uncached` has uniform keys and a closed loop, and `cold` evicts the files up to four times a second. The [journal](uncached-reads.md#what-remains) has the profile |
| `neighbours` | e52ca84a | `--keys 3000000 --ranges 300 --warm-up 1s`. The third run lost a fifth of its CPU time to the host. The [journal](read-isolation.md#garbage-and-the-poller) has the analysis |
| `old` | c6c24416 | † is commit 2d09ae0a. `--nodes 1 --keys 400000 --ranges 30 --memory 640MiB` and `--max-procs 2`. Both builds ran at once, on a busy Intel Xeon |
| `overload` | efe7f96a | `--keys 4000000 --ranges 300 --warm-up 1s --duration 5s --node-flags=--max-procs=1`, so that the generator keeps up. About 230,000 of 475,000 gets a second were served, and the others refused. The first second is not measured |
| `replace` | 89cbdf84 | `--memory 640MiB`, from the node's loss to the end of its decommission, on a disk that writes 341 MB/s. The [journal](node-replacement.md#several-connections) has the profile |

The scan is `go test ./internal/storage/mvcc -run '^$' -bench ScanBehindAbsentKeys` at commit c84b7322, with a read cache, after up to 0.6 s of background indexing. Later scans took 3 to 28 µs.

### The target's load

`--phases target --keys 14000000 --memory 256MiB --retention 20s --warm-up 3s --upgrade-from PATH` offers 150,000 reads and 12,000 writes a second, with no limit on processors.
In one run of commit d74aee47, no request failed and no answer was wrong. CPU steal was 7% during the burst, and otherwise at most 3%.
While a region's only node is down or lacks a range, that region reads from another, which sets the p99.

| Phase, in order | Duration, s | Read p99, ms | Longest read, ms | Follower hits, % |
|---|---|---|---|---|
| Rolling upgrade from commit 2d09ae0a, and `upgrade finalize` | 6 | 72 | 153 | 78.0 |
| No event | 10 | 4.2 | 12 | 100 |
| Three times the load | 10 | 7.9 | 29 | 100 |
| Full backup | 26 | 7.2 | 61 | 100 |
| A node is killed, erased and replaced | 31 | 71 | 98 | 72.6 |
| A third of the rows is deleted, until 90% of their ranges have merged† | 54 | 3.3 | 21 | **99.98** |
| A node is killed and restarted† | 2 | 69 | 94 | 89.7 |

† is one run of commit db19698d, which precedes 2d09ae0a. The newer run was stopped about a minute into the deletion's phase, so that phase's answers were not checked. After 40 s, 65 of about 330 ranges were left.
The whole command takes over 7 minutes, nearly 4 of them to load and merge the rows.

Each measurement lasts 3 s longer than its event. The 1,000 ranges are small enough to merge before their deleted rows leave the retention; larger ones wait for that.

### One node by size

Commit c6c24416 with `--nodes 1 --node-flags '--max-procs 2' --phases uncached --warm-up 4s --duration 4s`, on an Intel Xeon whose cores other work oversubscribed twice.
The files were in the page cache, and `ulimit -n` was 20,000, so most reads of the small tables had to open them. A build with a table size of 70 KiB wrote those; 450 GB would have as many.

| Measure | 2 GB | 10 GB | 25 GB | 2 GB in 28,000 tables | Target |
|---|---|---|---|---|---|
| Rows; `--memory` | 7.3 M; 256 MiB | 36 M; 640 MiB | 91 M; 1,600 MiB | 7.3 M; 512 MiB | |
| CPU per miss at commit 2d09ae0a | 15 to 17 µs | 18 to 21 µs | 22 to 25 µs | 27 to 33 µs | |
| CPU per miss | 14 µs | **14 to 17 µs** | **19 µs** | **20 to 21 µs** | No growth |
| Indexes and filters | 6.7 MB | 34 to 40 MB | 85 MB | 22 MB | |
| Live Go heap, with those | 20 to 21 MB | 45 to 52 MB | 99 to 100 MB | **50 MB** | Under 1% of the data |
| Resident memory, with the read cache | 180 MB | 437 to 454 MB | 1,340 MB | 390 MB | |
| From the start after a SIGKILL to the first strong read | 2.1 to 2.4 s | 1.9 to 2.1 s | 1.8 to 2.2 s | 1.9 to 2.2 s | 60 s at 1 TB |
| The same with cold files | | | 1.6 to 2.1 s | 1.9 to 2.0 s | |
| Until the node has filled its read cache and is ready | 2.1 to 2.4 s | 1.9 to 2.1 s | 4.9 to 6.9 s | 2.4 to 3.1 s | |

The heap grows by 0.35% of the data and 1 KB per table. By extrapolation, a node with a terabyte has 3.5 GB of it, and answers within 5 s of its start.
A read cache of tens of gigabytes would take minutes to fill, so that node would report itself ready only at its limit of one further minute.

### Restore and sorted import

The command is `go run ./benchmarks/bulk`, with nodes of 2 GiB. It times each whole command, and then compares all rows.
The three clusters ran at once on one disk, with 8, 8 and 16 cores. The builds alternated.

| Input | Command | MB/s per node at 2d09ae0a | At 0be5f52f | Bytes written per byte |
|---|---|---|---|---|
| 1 GB of random 256-byte values; one node | `restore` | 108, 123, 107 | 145, 149, 160 | 2.1 |
| | `import` | 54, 59, 54 | 112, 135, 113 | 2.1 |
| 700 MB of JSON documents, imported from CSV; one node, beside reads | `restore` | 138, 162, 148 | 200, 188, 211 | 1.5 |
| | `import` | 45, 60, 54 | 85, 94, 85 | 1.5 |
| 1 GB of random values of 1 to 32 KB; three regions | `restore` | 61, 62, 60 | 101, 112, 102 | 2.1 to 2.2 |
| | `import` | 40, 64, 56 | 82, 81, 62 | 2.3 to 2.5 |

Written bytes count until the command ends. Counted through all merges, in one run of 700 MB each, the first two inputs cost 2.2 and 1.5, against 3.3 and 1.9 at 2d09ae0a.
The p99 of 10,000 gets a second was 0.5 to 2.2 ms alone, and 5.4 to 7.0 ms beside a load. At 2d09ae0a, the latter was 4.6 to 6.9 ms.

### Reads beside other work

- A node is replaced at the speed of its disk: the read p99 of the other regions [more than doubles](node-replacement.md#what-remains). `benchmarks/large --phases replace` shows it.
- A restore or an import runs beside point reads: their p99 rises to [about 7 ms](#restore-and-sorted-import). `benchmarks/bulk --reads-per-second 10000` shows it.
- A replica scans over many expired or singly deleted keys for the first time, and their writes preceded its restart or came in a snapshot: that scan [reads them all](expiry-and-deletion.md#space-and-speed), however low its `limit`. Keys that `delete-range` has removed cost it nothing. `BenchmarkScanBehindAbsentKeys` shows it.

## Separate machines

Both clusters got 1.5 M reads and 120,000 writes a second from [several generators](../internal/tools/workload/README.md#several-generators), with `--retention 1m`. Each row is one run.
The network was a user-space tunnel with a least round trip of 2 ms, and the virtual machines' processors differed by up to a factor of two. [The journal](separate-machines.md) explains the misses.

### 30 machines

Each had 6 cores, `--memory 4GiB` and 24 GiB of disk, most of which the page cache held. Their hosts withheld 6 to 47% of the CPU time that they requested during the initial load.
Eighteen generators of 4 cores sent in ticks of 5 ms, to the first 5 GiB of each node's 1,000-byte rows. The last three rows have commit 560c62f7 with the fix of 46044a7c.
The targets are no failed request, a read p99 of 10 ms, and reads that stay local. The target's 10 TB was not run.

| Phase | Failed reads; writes | Read p99; longest | Follower hits |
|---|---|---|---|
| 4 minutes of a rolling upgrade from 2d09ae0a to 306b2778, which was abandoned | **394,277**; **124,145** of 29 M | **72 to 114 ms**; 5 s | **95%** |
| Commit 306b2778 for 125 s, with 60 s at three times the rates | **5.0 M** of 368 M; **54** | **5 s**; 5 s | **93%** |
| 3 minutes of a rolling restart, under only 13 generators and without a check of their histories | **7** of 195 M; none | **70 to 87 ms**; 5 s | **95%** |
| 4 minutes of a bulk load that grows each node from 5 to 16 GiB | None; none | **69 ms**; 0.5 s | **98%** |
| A disk's replacement: 15 GiB in 60 s, or **264 MB/s** | None; none | **73 ms**; 0.5 s | **96%** |

### 450 nodes

Commit 23f170c2 ran three nodes on each of 150 machines of 3 cores, with 250,000 ranges and 40 M keys. 36 generators sent in ticks of 20 ms. A power loss drops unsynced writes.
Commit 5fbf26e ran the same faults on another day, with 10% of CPU steal against 2%.
The figures cover 35 generators. The result of the histories' check was lost, so only the checks of single answers are known to have passed.

| Fault | Commit 5fbf26e | Commit 23f170c2 | Target |
|---|---|---|---|
| Power loss on one machine, and its return: failed requests; longest read; longest write | None; 1.3 s; 3.5 s | None; **0.41 s**; 3.2 s | None; 0.25 s; 3.5 s |
| The same on the system leader's machine | 303; 0.2 s; 5 s | None; **0.32 s**; 3.1 s | The same |
| A region is cut off for 15 s: the other two | 2; 5 s; 5 s | **1**; **0.53 s**; 5 s | None; 0.5 s; 5 s |
| Power loss on all: from the restart to the start of the last failed request | Over 40 s | **15 s** | 10 s |
| System leaders after that restart | 11 | **3** | 1 |
