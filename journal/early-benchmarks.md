# Early benchmarks

These figures predate commit 697212c, and were not measured again after the later bug fixes, which have [a cost](cost-of-fixes.md). The first release is commit 8f6abe5.
[The benchmarks](../docs/benchmarks.md) have the current figures, and the method that applies here too. **Bold** figures missed the target of their time.
Where the measured build is unknown, *recorded in* names the commit that added the figures.

## While versions expire

Three nodes, 5,000 ranges, 800,000 keys and a retention of 20 s, at 800,000 reads and 64,000 writes a second for 80 s.

```sh
go run ./benchmarks/steady --baseline FIRST_RELEASE --repeats 3 --reads-per-second 800000 --pacing-interval 500us
```

Median (range) of three alternating pairs, with up to 1% of CPU steal. No request failed.

| Measure | First release | Commit 3a777a7 | Target |
|---|---|---|---|
| Reads per CPU-second | 86,762 (82,244 to 91,249) | 311,164 (309,957 to 319,939) | |
| The ratio within a pair | | 3.6 (3.5 to 3.8) | 3 |
| Read p99, ms | 5.6 (4.9 to 6.1) | 3.6 (3.5 to 3.6) | 5 |
| Read p99.9, ms | 9.6 (8.7 to 10.1) | 5.8 (5.4 to 6.0) | |
| Write p99, ms | 262 (261 to 288) | 235 (232 to 241) | |
| Bytes written to disk per byte of a write, per replica | 8.3 (8.2 to 8.6) | 2.8 (2.7 to 2.8) | 3 |
| Resident memory of the largest node | 3.4 GiB | 1.7 GiB | |

The ratio depends on the machine. At the command's default of 400,000 reads a second, on 8 cores with 2 to 6% of steal, three runs of commit f6260f3 gave 204,000 to 238,000 reads per CPU-second.
Those were not paired with the first release, whose 80,000 to 95,000 on such machines imply a ratio of **about 2.5**.

The highest rate should be 3 M reads a second with a p99 of 5 ms, and is **missed**. Three runs of commit 038edb2 per rate, with `--retention 8s --duration 25s`:

| Reads, writes per second | Read p99, ms | Remark |
|---|---|---|
| 1.6 M, 128,000 | 4.0, 4.2, 4.6 | 350,000 to 376,000 reads per CPU-second |
| 3 M, 240,000 | **9.0, 10.9, 32** | No request failed |

## One machine's faults

`go run ./benchmarks/tail --scale 0.25 --duration 8s --recovery 10s --warm-up 2s --pacing-interval 500us`: nine nodes, 18,750 ranges and 3 M keys, at 112,500 reads and 9,000 writes a second.
That is a quarter of the profile, and leaves a third of one 8-core machine idle. One run each, with up to 8% of CPU steal, recorded in 3a777a7. The first release's figures are in brackets; it cannot inject four of the faults.
No read failed. No write failed either, except 25,078 with the first release's full disk.

| Fault | Longest read, ms | Worst p99 of a region's second, ms | Longest write, s | Hedged reads |
|---|---|---|---|---|
| Target | 250 | 94 to 96 | 4 if dead; 0.5 if planned | 0.1% if healthy |
| None | 27 (60) | 15 | 0.4 (0.5) | 0.02% |
| SIGKILL | 113 (558) | 92 | 3.2 (3.5) | 0.12% |
| Power loss, with connections left open | 135 (710) | **104** | **4.8** (3.1) | 0.12% |
| Pause of 4 s | 121 (762) | 92 | 3.3 (3.2) | 0.10% |
| Graceful restart | 94 (206) | 77 | **0.51** (1.1) | 0.07% |
| The same with cold files | 96 (196) | 80 | 0.49 (0.6) | 0.06% |
| 150 ms of delay | 101 | 93 | 0.9 | 0.07% |
| 1 s of delay | 96 | 90 | 4.9 | 0.07% |
| 5% packet loss | 101 | 90 | 2.0 | 0.10% |
| Disk at 100 operations and 4 MiB a second | 27 | 15 | 0.4 | 0.01% |
| Full disk | 116 (120) | 46 | 0.6 (0.5) | 0.37% |
| A tenth of the CPU | 102 (437) | 81 | 1.2 (3.1) | 0.07% |
| Rolling restart | 175 (398) | **156** | **0.85** (1.0) | 0.17% |
| A node is added | 94 (200) | 28 | **0.57** (1.1) | 0.24% |
| A node is decommissioned | **491** (169) | **320** | **0.78** (0.7) | 0.77% |

A restarted node had its reads back after 6 to 8 s. The decommission slowed the reads of all regions, whose nodes share the machine; in two other runs its longest read was 238 and **624** ms.
The row for 1 s of delay predates the last changes to the lease handover. With them, three runs at `--scale 0.4` failed no write; the longest write took 4.2 s, and the longest read 131 ms (recorded in d3334f2).

In a [rolling restart under load](warm-return.md#measured), a node with two threads and cold files loaded 3 M rows into its read cache and was ready after 8.8 to 14.8 s (two runs, recorded in 215ee58).

## Writes by number of cores

`go -C benchmarks/peer run . --rows writes --concurrency 32768 --cores-per-node N`: three nodes in a closed loop. Three runs each of commit 991360c, and no write failed. etcd fails requests at this concurrency, so there is no ratio to it.

| Cores per node | Writes per second | CPU per write, µs |
|---|---|---|
| 2 | 304,872; 388,198; 447,224 | 14.0; 12.2; 10.3 |
| 8 | 326,275 (25% of steal); 452,942; 571,949 | 22.5; 18.8; 16.9 |

Four times the cores give **1.1 to 1.3** times the writes, against a target of 3. One thread per node runs replication.

## One node's share of 450

Recorded in d3334f2.

Fifteen nodes with 1,667 replicas each, and 3,333 reads and 267 writes a second per node, on an 8-core machine with a shared host. A node takes **0.17 to 0.19** cores, against a target of 0.15.
About half of that is sleeping, waking and the clients' sockets.

With 90 idle nodes and 50,000 ranges, in one run, the mean node used 0.016 cores and the busiest **0.056**, against 0.02. The largest was 61 MiB resident.

## 30 nodes

Recorded in df8566e, before the first release. No version had expired yet.

`go run ./benchmarks/profile slice`: 16,700 ranges, 2.7 M keys, 100,000 reads and 8,000 writes a second for 20 s. Three runs; the one with the slowest point reads had up to 2% of CPU steal, and the others none.
No request failed, during the kills either, outside the affected region.

| Measure | Result | Target |
|---|---|---|
| Follower hit fraction, written and idle ranges | 100% | 99.99% |
| Point read p50, p99.9 | 0.6 ms, 3.1 to 3.4 ms | |
| Point read p99 | 1.84, 1.86 and **2.12** ms | 2 ms |
| Read p99 of 32 keys, of a 100-row scan | 3.5 to 3.9, 3.0 to 3.1 ms | 10 ms |
| Write p99 beside the leaseholder, beyond the round trip | 11.8 to 14.8 ms | 20 ms |
| Closed timestamp lag p99, p99.9 | 400, 450 ms | 500 ms, 1 s |
| Cores of the mean and the busiest node | **0.25 to 0.27, 0.30 to 0.33** | 0.25 |
| Leaseholder killed: longest read in other regions, longest write | 70 to 85 ms, 3.0 to 3.2 s | 100 ms, 4 s |
| System group leader killed: other epochs ended | 0 | 0 |
| Region lost: longest read and write elsewhere | 30 to 80 ms, 4.9 to 5.2 s | 6 s |

## 450 idle nodes on one machine

Recorded in e9615e6, before the first release.

`go run ./benchmarks/profile wide`: 250,000 ranges. Three runs, one with 9% of CPU steal.

| Measure | Result | Target |
|---|---|---|
| Idle messages per second | 28,252 to 28,333 | 40,000 |
| Idle closed timestamp lag p99 | 400 ms | 500 ms |
| Cores of the mean idle node | 0.009 to 0.010 | 0.02 |
| Cores of the busiest, where the system group's heartbeats land | **0.065 to 0.072** | 0.02 |
| Resident memory of the largest idle node | 89 to 91 MiB | 100 MiB |
| Start until every range serves | 17 to 18 s | 60 s |
| Highest load held | 100,000 reads a second with a p99 of 37 to 171 ms | |

The failures of these 450 nodes were measured at ab73608, in one run each on 32 cores beside other tests, with `--memory 256MiB` and the data on tmpfs.
The kills are those of `go run ./benchmarks/profile slice --nodes 450 --ranges 250000 --keys 500000 --reads-per-second 5000`. No request failed, and none of 261,482 checked reads was wrong.

| Measure | Result | Target |
|---|---|---|
| Leaseholder killed: longest read in other regions, longest write | **123 ms**, 2.1 s | 100 ms, 4 s |
| System group leader killed: other epochs ended | 0 | 0 |
| Region lost: longest read and write elsewhere | 0.2 s, 3.4 s | 6 s |
| Restart of all nodes after SIGKILL, in `profile wide` at 44ef5fe | 28 s | 60 s |

## The whole load on one machine

Nine nodes of 10 GiB on one disk, 250,000 ranges, 40 M keys and a retention of one minute, at 1.5 M reads and 120,000 writes a second. It needs 65 GB of disk.
Three runs of commit a624111, which predates two fixes of the merges. Each begins 5 s after the data load, and so includes that load's merges and compactions.

```sh
go run ./benchmarks/steady --profile dense --duration 180s --pacing-interval 500us
```

| Measure | Two runs | A run with 16% of CPU steal | Target |
|---|---|---|---|
| Failed reads | None | None | None |
| Refused writes | None, **3,405** | **1.9 M** | None |
| Read p99, ms | **7.1, 7.4** | **594** | 5 |
| Read p99.9, ms | **20.8**, 14.9 | **815** | 20 |
| Cores of the nodes | **9.5, 11.2** | **10.8** | 7 |
| Cores of the generator | 8.2, 9.0 | 9.0 | |
| Resident memory of the largest node, GiB | 6.7, 6.8 | 6.9 | |

## 450 nodes on separate machines

Recorded in 17cbf15, before the first release; the run of ten minutes had the client of commit 03dc179. No version had expired yet.

250,000 ranges and 40 M keys. The nodes ran three to a 3-core VM, and 36 generators on a 3-core VM each, as in [several generators](../internal/tools/workload/README.md#several-generators).
The delays were in the network. That network is a user-space tunnel with a least round trip of 2 ms and a limited packet rate, so the generators sent in ticks of 20 ms.
Those ticks, and CPU steal of up to 13% (40% above the base load), make up most of the latency. One run each.

| Offered reads, writes per second | Duration | Failed reads, writes | Follower hits | Read p50, p99 | Lag p99, p99.9 | Busiest node |
|---|---|---|---|---|---|---|
| 1.5 M, 120,000 | 10 minutes | None | 237 misses in 600 M | 23, **85** ms | 400, 450 ms | 0.26 cores |
| 3 M, 240,000 | 30 s | None | 100% | 35, **488** ms | 400, 450 ms | 0.37 cores |
| 6 M, 480,000 | 30 s | 3.5%, none | 100% | 125, 5,124 ms | 400, 450 ms | 0.43 cores |

In the last row the bottleneck is the generators' machines: five of them could not send their reads in time. The nodes' own ceiling was not reached there; see [below](#a-nodes-ceiling).

Failures in one run at 1.5 M reads and 120,000 writes a second. Reads waited up to 0.4 s before any fault. A request times out 5 s after it is sent.

| Fault | Failed reads, writes | Longest read, write | Follower hits |
|---|---|---|---|
| Power loss on one machine, for 15 s | None | 0.8 s, 3.8 s | 99.1% |
| That machine's restart, with cold caches | 326, 4,788, within 35 s | 5.1 s, 5.2 s | 99.1 to 99.8%; 100% after 44 s |
| System group leader killed, during that recovery | No read; its writes are in the row above | 3.6 s, 5.1 s | 99.5 to 99.7% |
| A region cut off for 15 s | 5.2 M, 548,000: up to a third of the load, which is that region's share | 7.7 s, 7.7 s; the others wrote at their full rate after 4 s | 50%; 100% 7 s after healing |
| Power loss on all machines, restarted after 3 s | 12.7 M, 1.1 M | 14.6 s, 12.5 s; the full rate returned 11 s after the restart, and the last failure came after 27 s | 100% after 37 s |

A separate run killed the system group's leader by itself, and no request failed. The restart row predates the [pacing of a returning node](../docs/operations.md#restart-drain-and-decommission), which was measured only on nine nodes.

The idle system group leader then used 0.05 cores, and sent 982 messages and 195 KiB a second. [System group](../internal/cluster/system/README.md#cost) has other sizes.

## A node's ceiling

Recorded in a674aa9, before the first release. No version had expired yet.

Nine nodes with the same replicas and keys per node as above, and one thread each, on one machine. Three runs of 10 s per rate. The design load is 3,333 reads and 267 writes a second per node.

```sh
go run ./benchmarks/profile wide --nodes 9 --ranges 5000 --keys 810000 --reads-per-second 120000 --load-only --node-flags '--max-procs 1'
```

| Times the design load per node | Offered reads, writes per second | Failed requests | Read p99 | Cores per node |
|---|---|---|---|---|
| 4 | 120,000, 9,600 | None | 1.2 to 1.3 ms | 0.45 |
| 8 | 240,000, 19,200 | None | 48 to 78 ms | 0.55 to 0.58 |
| 16 | 480,000, 38,400 | None | 2.1 to 2.4 ms | 0.64 to 0.67 |
| 32 | 960,000, 76,800 | None | 106 to 111 ms | 0.83 to 0.84 |
| 64 | 1,920,000, 153,600 | 28,000 to 42,000; writes give out first | 128 to 142 ms | 0.94 |

The bottleneck is the node's CPU. These nodes have few peers and clients, so they batch more than 450 would; this is no measurement of that cluster's ceiling.

## Latency and CPU by input

```sh
go run ./benchmarks/inputs --interfaces client --warm-up 1500ms --duration 2s   # about 5 minutes
go run ./benchmarks/inputs --cases 'scan|absent'                               # through all interfaces
```

Three nodes and the generator share one 8-core AMD EPYC virtual machine, with no injected delay. The data is 1 M keys with 256-byte values in 1,000 ranges.
Load is open loop, reads are one second old unless bounded or strong, and keys are uniform unless the case is a mix, which adds one write per 12.5 reads.
At these rates most of a small request's CPU time is thread wake-ups, so compare rows with each other, not with a node at full load.

The first release is commit 8f6abe5. The later build is not known exactly: its figures were recorded in d35a407, and were not measured again after the bug fixes that followed 697212c.

### The Go client

Cells are **read p50 / p99 in ms; CPU of all nodes per request in µs**, over 2 s. The later build ran once, and the first release twice, of which the cheaper run is shown.
Runs on this machine differ by 30% or more, and the first release's had more CPU steal, up to 17%. No request failed, and 5.7 M checked reads per run had no violation.

| Case | Reads/s | Later build | First release |
|---|---|---|---|
| Get 1 key | 50,000 | 0.25 / 0.43; 16 | 0.31 / 1.6; 18 |
| Get 100 | 2,500 | 0.35 / 0.59; 106 | 0.52 / 0.89; 178 |
| Get 1,000 | 250 | 1.6 / 2.0; 940 | 2.2 / 3.2; 1,560 |
| Absent key | 50,000 | 0.24 / 0.42; 18 | 0.58 / 4.1; 20 |
| Get, after all nodes restart | 50,000 | 0.27 / 0.51; 17 | 3.2 / 59; 85 |
| Scan 10 rows | 25,000 | 0.28 / 0.59; 41 | 0.46 / 3.4; 67 |
| Scan 100 | 10,000 | 0.27 / 0.63; 70 | 0.36 / 3.4; 96 |
| Scan 1,000 | 1,000 | 0.73 / 1.4; 355 | 0.85 / 2.1; 445 |
| Scan 100,000 | 10 | 28 / 38; 19,000 | 43 / 121; 26,000 |
| Scan across 10,000 deleted keys | 1,000 | 0.41 / 0.81; 175 | 0.37 / 7.1; 210 |
| Bounded get 1 | 50,000 | 0.24 / 0.44; 17 | 0.30 / 0.81; 35 |
| Bounded get 100 | 1,000 | 0.57 / 0.87; 200 | 0.96 / 1.7; 615 |
| Strong get 1 | 50,000 | 0.98 / 1.8; 19 | 0.51 / 2.8; 25 |
| Strong get 100 | 1,000 | 0.77 / 1.5; 805 | 0.97 / 3.0; 915 |
| Strong scan 100 | 10,000 | 0.34 / 0.90; 134 | 0.32 / 1.4; 96 |
| Mix, Zipf 0.99 | 50,000 | 0.26 / 0.57; 29 | 0.32 / 0.84; 49 |
| Mix, moving hot spot | 50,000 | 0.24 / 0.49; 24 | 0.52 / 3.1; 49 |
| Mix, appends | 50,000 | 0.23 / 0.48; 22 | 0.30 / 0.86; 43 |
| Mix, scans of 100 written rows | 10,000 | 0.24 / 0.98; 82 | 0.43 / 3.8; 195 |
| Mix, one key with 100,000 versions | 50,000 | 0.28 / 0.71; 23 | 0.31 / 0.82; 43 |
| Mix, conditional puts | 50,000 | 0.28 / 0.61; 38 | 0.32 / 0.87; 42 |
| Mix, keys of 1,000 bytes | 50,000 | 0.32 / 1.7; 23 | 0.38 / 2.4; 47 |
| Mix, values of 4 KiB | 50,000 | 0.32 / 0.91; 37 | 0.38 / 2.9; 55 |
| Mix, values of 1 MiB | 400 | 0.70 / 3.7; 2,141 | 1.0 / 4.9; 3,576 |
| Mix, while versions expire | 50,000 | 0.31 / 2.5; 33 | 0.35 / 2.1; 56 |
| Mix, 40,000 rows a second in batches | 50,000 | 0.30 / 8.4; 48 | 0.42 / 3.7; 76 |
| Mix, while half of the replicas move | 50,000 | 0.53 / 15; 40 | 0.37 / 11; 58 |
| Data of 10 times `--memory`: get | 25,000 | 0.49 / 2.8; 137 | 0.33 / 0.68; 85 |
| The same: absent key | 25,000 | 0.36 / 2.1; 107 | 0.41 / 2.1; 82 |
| The same: scan 100 | 1,000 | 0.68 / 1.6; 555 | 0.58 / 1.3; 525 |
| The same: mix | 25,000 | 0.69 / 4.2; 122 | 0.47 / 1.5; 128 |

As whole processes, `tidemark get` takes 16 ms, `put` 18 ms, and `scan` 22 ms for 1,000 rows and 0.23 s for 100,000 (medians of nine).

### gRPC and HTTP

CPU per request in µs, with the first release in parentheses, one run each. The pipeline runs at half of the Go client's rate, unary gRPC at a fifth, and HTTP at a tenth.

| Case | gRPC pipeline | Unary gRPC | HTTP |
|---|---|---|---|
| Get 1 key | 48 | 58 (52) | 77 (140) |
| Get 100 | 348 | 420 (750) | 640 (1,200) |
| Scan 100 | 167 | 215 (230) | 255 (325) |
| Strong get 1 | 159 | 348 (182) | 411 (322) |
| Mix | 101 | 168 (172) | 213 (381) |
| Data of 10 times `--memory`: get | 263 | 265 (224) | 302 (292) |

### TLS

Before the first release (recorded in 5ca76e6), TLS cost 5 to 12% of the reads per CPU-second: 37,200, 36,800 and 38,200 without, against 35,000, 34,900 and 33,600 with it, alternating.
That is `tidemark demo --nodes 3 --ranges 1000 --keys 200000 [--tls]` under `tidemark bench --reads-per-second 100000 --writes-per-second 8000 --duration 8s`.

### Weak spots

- **Strong reads on a local network** wake a follower for their [confirmation](../docs/read-modes.md#strong-reads). That makes a lone one 1.3 to 1.9 times as costly as in the first release.
  The Go client [gathers](../docs/clients.md#go) frequent asynchronous ones, which removes that cost and adds about 0.6 ms. `trust_lease` skips the confirmation.
- **A cache miss** runs on a worker, so that it delays no cached read. With the files in the operating system's page cache, as here, it costs up to 60% more than in the first release.
- **Moving replicas and bulk writes** have the worst read tail, and it grows with the shortage of cores.
- **Strong and bounded reads of many ranges** first need a timestamp from each range.
  A scan needs one from every range of its interval, whatever its limit. Over 250,000 ranges on nine nodes of one 8-core machine, a build before the first release (recorded in f995352) took 2 ms for the first page with `staleness`,
  and 84 to 227 ms as a bounded or strong read. A gateway's first such scan also loads the directory, which took 1.1 s.
- **Unary gRPC** is cheap only for gets in the past, of ranges of which the node has replicas, and with at most 16 KiB of reply. The [pipeline](../proto/README.md#pipeline) is cheap for any point read, if a message has many.
- **Large writes.** Nodes that are short of CPU refuse some with `overloaded`.
- **A small `--memory`** slows compactions: 128 MiB loads about 32 MB/s, and answers faster loads with `overloaded`. Such a node was at most 117 MiB resident under reads. Both were recorded in f995352.
- **An import into one range** takes [at least twice as long](import-speed.md) as one into many. Create the ranges first.
- **`tidemark scan --json`** holds its whole result in memory, and takes 1.3 s for 100,000 rows. Use `export` for more.
