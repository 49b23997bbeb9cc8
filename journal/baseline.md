# Baseline

Tag `baseline`, commit `379097bb044f5ab9de9b005465e687ac0a6c7bef`: the first commit at which `demo` and `bench` ran the main job
from start to finish. Nothing had been optimized. No run below had a violation or a failed request.

Machine: 32 virtual AMD EPYC cores, 125 GiB, Go 1.26.8, fsync on. Other builds and tests ran on it at the same time, and each figure is one run.
Treat them as a starting point, and compare against the tag by running both versions alternately:

    git worktree add ../baseline baseline && go -C ../baseline build -o "$PWD/bin/baseline" ./cmd/tidemark
    go run ./benchmarks/profile slice --tidemark bin/baseline

The benchmark commands are a few commits younger than the tag, so `--tidemark` measures the tag's nodes through the checkout's client.

## slice

30 nodes, 16,700 ranges, 2.7 M keys. It held the profile's whole load, 100,000 reads/s and 8,000 writes/s.

| Measure | The tag's own `bench`, 15 s, 34% CPU steal | `profile slice`, 20 s, no steal | Target |
|---|---|---|---|
| Follower hit fraction | 100% of 999,251 | 100%, written and idle ranges | 99.99% |
| Read p50 / p99 | 124 / 631 ms | 0.85 / 12.0 ms | p99 2 ms |
| Read p99, 32 keys / 100-row scan | | 32.1 / 21.9 ms | 10 ms |
| Write p99 beside the leaseholder, minus the round trip | 543 ms | 32.4 ms | 20 ms |
| Cores: all nodes / busiest node | 7.2 / 0.255 | 13.4 / 0.485 | 0.25 per node |
| Reads per server CPU-second | 13,830 | 7,455 | |
| Closed timestamp lag p99 / p99.9 | 450 / 750 ms | 400 / 450 ms | 500 / 1000 ms |
| Peer messages | 11,851/s | 31,298/s | |
| Largest node, resident | 274 MiB | 269 MiB | |
| Leaseholder killed: failed reads elsewhere, longest read, longest write | | 0, 81 ms, 3.31 s | 0, 100 ms, 4 s |
| System group leader killed: other epochs ended, failed reads | | 0, 0 | 0, 0 |
| Region lost: longest read / write elsewhere | | 0.08 / 5.39 s | 6 s |

The starved run looks *more* efficient: when threads wait for a core, each wake-up finds more requests. At this load the cost is
wake-ups, and CPU per request means nothing without the latency beside it.

## peer

3 nodes with 100 ranges beside 3 etcd v3.7.4 members, 4 cores each, 1 M keys, runs of 4 s. docs/bench.md states etcd's configuration.

| Per server CPU-second | Tidemark | etcd | Ratio | Target |
|---|---|---|---|---|
| Reads, 12.5:1 mix | 14,672 at 55,862/s, p99 6.6 ms | 8,484 at 58,839/s, p99 81 ms | 1.7 | 10 |
| Writes, closed loop | 14,823 (67.5 µs) at 101,502/s | 6,661 (150 µs) at 40,316/s | 2.2 | 4 |
| Reads, no writes | 32,379 at 42,821/s, p99 3.6 ms | 14,916 at 93,264/s, p99 112 ms | 2.2 | 20 |
| Unary gRPC reads | 6,989 at 12,352/s, p99 7.7 ms | 16,809 at 130,945/s, p99 75 ms | 0.4 | 2 |
| 100-key scans | 9,073 at 7,281/s, p99 12.4 ms | 2,163 at 13,236/s, p99 639 ms | 4.2 | 10 |

The first two rows had 4 to 14% CPU steal, and the mix missed the 5 ms bound in its measured run. One 2 s search step did meet it, at 113,910 reads/s
and 24,600 reads per CPU-second; etcd's highest step within 5 ms was 15,437 reads/s, at 2,900.

In the last three rows, other processes on the pinned cores broke the latency bound even at low rates, which pushed the search down to where wake-ups
dominate. In a closed loop the same nodes served 96,000 reads, 20,500 unary reads or 16,300 scans per CPU-second. `peer` needs an otherwise idle machine.
