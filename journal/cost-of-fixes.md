# What the bug fixes cost together

These fixes add work to reads or writes: [a lock around new iterators](bugs/rows-vanish-during-rewrite.md), [sync markers](bugs/damaged-directory.md), [the check for full followers](bugs/full-disk-does-not-recover.md),
[the commit wait](bugs/writes-ahead-of-time.md), [a wall clock reading per read](bugs/resumed-clock.md), [the health report](bugs/status-counts-liveness.md), [waiting voters](bugs/running-majority-waits.md) and [the client's queue](bugs/ended-writes-were-sent.md).
They were measured together, not one by one.

```sh
go run ./benchmarks/steady --reads-per-second 400000 --pacing-interval 500us --warm-up 25s --duration 25s
```

Three alternating pairs on an otherwise idle 32-core AMD EPYC virtual machine, with up to 3% of CPU steal. Each run served 400,000 reads and 32,000 writes a second, with no failed request and no wrong answer in 10 million reads.

| Measure, in the order of the runs | 697212c | f2c7c36 |
|---|---|---|
| Reads per CPU-second | 184,831; 221,435; 267,956 | 190,842; 224,414; 229,938 |
| Read p99, ms | 26.3; 5.3; 4.5 | 10.7; 4.8; 5.5 |
| Write p99, ms | 311; 231; 229 | 258; 230; 231 |
| The whole run, with start, load and stop, s | 70.5; 61.3; 60.5 | 67.5; 67.1; 67.0 |

The machine's drift exceeds the difference in CPU time, so a cost below about 15% would not show. The whole run takes about 6 s longer; [`init` waits](bugs/second-init.md) for 1.5 s, and the rest was not traced.

## Later fixes

These add a second synced write to each sync of the log, the throttling of refused writes, progress messages and a larger clock reading. The method is the same, without CPU steal, and again no request failed and no answer was wrong.

| Measure, in the order of the runs | 05ed0db | 098e166 |
|---|---|---|
| Reads per CPU-second | 222,818; 247,282; 251,057 | 247,339; 266,377; 221,374 |
| Read p99, ms | 6.4; 4.3; 4.3 | 3.9; 3.8; 4.3 |
| Write p99, ms | 232; 229; 229 | 231; 230; 232 |
| Bytes written to the disk per byte of data | 5.9; 6.5; 6.6 | 7.2; 7.2; 7.5 |

Only the disk writes differ, by about 11%. The round trips between the regions hide the longer sync on this disk. On a slow one, it halves the rate of syncs.

## The strict timeout of writes

It adds clock readings per write and per socket read, beside a check of the lease and a timestamp per proposal. The method and the outcome are again the same, and no difference exceeds the drift.

| Measure, in the order of the runs | 6969da2 | c27e672 |
|---|---|---|
| Reads per CPU-second | 202,596; 223,517; 239,865 | 225,678; 231,478; 237,483 |
| Read p99, ms | 6.1; 4.0; 3.9 | 4.4; 4.0; 4.3 |
| Write p99, ms | 235; 231; 231 | 232; 231; 232 |

## The collection bound and the gRPC output queue

The method is the same. No request failed, and no difference exceeds the drift.

| Measure, in the order of the runs | 0114cf0 | bca9991 |
|---|---|---|
| Reads per CPU-second | 195,666; 255,100; 265,186 | 242,313; 276,323; 239,237 |
| Read p99, ms | 5.7; 4.3; 4.0 | 4.3; 3.9; 4.5 |
| Write p99, ms | 238; 232; 231 | 231; 231; 232 |

With the method below, a unary gRPC get took 71, 62 and 71 µs at 0114cf0, and 69, 68 and 73 µs at 5f5c091.

## By interface

```sh
go run ./benchmarks/inputs --cases '^get 1$|^scan 100$|10x memory, mix' --warm-up 1500ms --duration 2s
```

Three alternating pairs on the same kind of machine. Cells are the median CPU time per request in µs, at 697212c and then at 4afea1e. No request failed.

| Case | Go client | Pipeline | gRPC | HTTP |
|---|---|---|---|---|
| Get | 17; 17 | 52; 55 | 70; 69 | 95; 93 |
| Scan of 100 rows | 102; 94 | 197; 172 | 235; 210 | 215; 205 |
| Uncached gets with writes | 169; 162 | 306; 304 | 241; 228 | 274; 278 |

Only the Pipeline's get was at least as expensive in every pair (52, 54, 52 against 55, 54, 56), which fits its [timeout per call](bugs/write-starts-after-timeout.md).

## From 27f54bb7 to 333d9d5c

These commits have the fixes of abandoned writes, real-time order, holds, `recover`, the cluster time, the range cache, validation, disk space and memory.

```sh
go run ./benchmarks/steady --pacing-interval 500us --reads-per-second 400000 --retention 5s --warm-up 15s --duration 20s
```

Three alternating pairs on an otherwise idle 32-core AMD EPYC virtual machine, without CPU steal. Each run served 400,000 reads and 32,000 writes a second, with no failed request and no wrong answer in 7 million checked reads.

| Measure, in the order of the runs | 27f54bb7 | 333d9d5c |
|---|---|---|
| Reads per CPU-second | 262,459; 257,320; 247,216 | 253,650; 218,575; 249,846 |
| Read p99, ms | 10.97; 3.75; 3.77 | 4.59; 4.76; 4.64 |
| Read p99.9, ms | 19.5; 7.9; 7.6 | 13.5; 13.8; 12.8 |
| Write p99, ms | 234; 229; 229 | 230; 230; 230 |
| Largest node, MiB | 1,569; 1,495; 1,525 | 1,534; 1,525; 1,553 |

The median CPU cost per read is 3% higher, which is within the earlier commit's range, and one run was 18% higher. The median read p99 rose by 0.9 ms, and the p99.9 by 5.6 ms. That was not traced, and the fixes were not measured one by one.

Commits were compared with 1eee2e87, in the same way, with up to 2% of CPU steal: `go run ./benchmarks/transactions --keys 500000 --kill=false`. It offers 30,000 writes a second, which is at the cluster's capacity for commits.

| Measure, in the order of the runs | 27f54bb7 | 1eee2e87 |
|---|---|---|
| Commits per second | 24,177; 28,775; 29,123 | 24,838; 27,499; 24,574 |
| Failed commits in that period | 56,125; 715; 265 | 26,506; 4,391; 37,890 |
| CPU time per commit, µs | 520; 439; 433 | 497; 459; 498 |
| The same per batch of puts | 243; 153; 153 | 161; 146; 162 |
| The same per increment | 36; 36; 38 | 36; 35; 43 |

The median commit costs 13% more, and so many more fail at that rate. The ranges overlap. [Most of those failures](bugs/commits-collapse-at-capacity.md) have been fixed since; the cost was not traced.

## From 4eacda4d to 46b57812

These commits add the send timestamp of writes, the priority of repeats, the suspicion of a pause by new clients, and a base level of 16 MiB. The candidate also counted each key of a get, which was undone.
The method is that of the last section's first command, again without CPU steal, failed requests or wrong answers.

| Measure, in the order of the runs | 4eacda4d | 46b57812 |
|---|---|---|
| Reads per CPU-second | 241,176; 272,014; 249,998 | 244,867; 240,457; 238,808 |
| Read p99, ms | 10.05; 4.28; 5.36 | 4.78; 4.52; 4.59 |
| Write p99, ms | 234; 229; 231 | 231; 229; 230 |
| Bytes written to the disk per byte of data | 3.60; 5.19; 4.09 | 5.35; 5.53; 4.34 |

The median CPU cost per read is 4% higher, and the median of the disk writes 31%. Both ranges overlap, and neither was traced. The smaller base level is the likely cause of the second.
The load uses only the Go client, so it does not measure the send timestamp.

## At the customer's size

These are two comparisons with [the breakdown's command](time-breakdown.md), of three alternating pairs each. The later commit's generator drove both builds. No run had a wrong answer.

| Measure, in the order of the runs | 27f54bb7 | 58f9dc29 | 58f9dc29, again | 8ab9c530 |
|---|---|---|---|---|
| Highest CPU steal, % | 12; 1; 0 | 1; 2; 1 | 29; 1; 5 | 5; 1; 7 |
| Load, s | 126; 148; 165 | 199; 175; 146 | 176; 178; 147 | 172; 177; 206 |
| Cores during the mix | 12.3; 11.7; 10.6 | 12.0; 11.5; 11.9 | 11.6; 11.8; 11.8 | 12.8; 12.4; 12.7 |
| Thousands of writes accepted per second, of 120 | 83; 98; 116 | 90; 104; 72 | 53; 105; 67 | 67; 78; 76 |
| Read p99, ms | 566; 99; 15 | 50; 20; 28 | 15,155; 48; 30 | 117; 264; 87 |
| Restart of all nodes, s | 86; 60; 73 | 123; 69; 69 | 96; 76; 94 | 96; 64; 82 |

All ranges of the first comparison overlap. In the second, 8ab9c530 used 7% more CPU time during the mix, outside the other's range, and had a higher read p99 than its two undisturbed runs. That was not traced.

## From 58f9dc29 to c0b7d856

The command is `go run ./benchmarks/steady --pacing-interval 500us --reads-per-second 400000 --retention 5s --warm-up 15s --duration 20s`. Three pairs ran without CPU steal, failed requests or wrong answers.

| Measure, in the order of the runs | 58f9dc29 | c0b7d856 |
|---|---|---|
| Reads per CPU-second | 184,116; 229,417; 228,698 | 185,361; 257,820; 234,318 |
| Read p99, ms | 10.49; 5.02; 5.00 | 4.64; 4.12; 4.90 |
| Write p99, ms | 236; 231; 231 | 231; 229; 231 |
| Bytes written to the disk per byte of data | 3.15; 4.16; 4.65 | 4.71; 4.79; 5.88 |

The higher CPU time at the customer's size does not show here. The median of the disk writes is 15% higher, outside the earlier range, which [a count per put](#bytes-per-put) does not confirm.
The load has no commits and no pipeline, so it measures neither their fixes nor the cancellation of pipeline writes.

### Bytes per put

From 58f9dc29 to 6a7bd3f4, the encoding of commands, the Raft log, the tables and the compaction settings did not change. Two measurements with `tidemark demo` and `tidemark bench` agree with that.
Each has three pairs of runs, with three nodes and 500 ranges on three shared cores and a memory file system.

| Bytes per row and replica, in the order of the runs | 58f9dc29 | 6a7bd3f4 |
|---|---|---|
| *The records in the Raft log, before any checkpoint:* | | |
| Load of 50,000 rows | 290.8; 290.8; 290.9 | 290.8; 290.9; 290.9 |
| 20,000 puts in 10 s | 321.9; 321.9; 322.0 | 321.5; 321.5; 321.7 |
| *The write calls in `strace`, at a retention of 5 s, until 12 s or more after the last row:* | | |
| Load of 200,000 rows: log and tables | 983; 898; 867 | 1,000; 948; 836 |
| 100,000 puts in 20 s: log, with its padding and formatting | 770; 761; 757 | 802; 774; 792 |
| The same: checkpoints and merges | 757; 775; 793 | 790; 778; 802 |
| The same: compactions | 498; 580; 432 | 584; 578; 422 |
| The same: all | 2,025; 2,116; 1,982 | 2,176; 2,130; 2,015 |

The records have the same size. The puts' mean total is 3% higher, and the ranges overlap. The log's write calls are 3% larger in the mean, outside the earlier range; that was not traced.
The 15% above is probably noise: that command samples the disk for only 10 s, in which a node may or may not compact, and the runs of 58f9dc29 alone differ by 48%.

During the puts, the nodes used 9.0, 11.3 and 11.1 s of CPU time at 58f9dc29, and 9.2, 10.8 and 10.8 s at 6a7bd3f4, both under `strace`. That does not exclude the 7% at the customer's size, which was not measured again.

## From 27f54bb7 to be8b30f5

This is the cost of all fixes since that release to the main job. Later commits change only the clients' transactions and rollback checks, and the holds of time steps.
The command and the machine are those of the last comparison. Three pairs ran without CPU steal, failed requests or wrong answers, at 400,000 reads and 32,000 writes a second.

| Measure, in the order of the runs | 27f54bb7 | be8b30f5 |
|---|---|---|
| Reads per CPU-second | 254,694; 261,214; 264,116 | 215,923; 239,233; 256,081 |
| Read p99, ms | 3.85; 3.62; 3.74 | 4.58; 4.97; 5.28 |
| Read p99.9, ms | 6.6; 6.8; 6.9 | 13.4; 13.1; 14.2 |
| Write p99, ms | 229; 229; 229 | 230; 230; 231 |
| Bytes written to the disk per byte of data | 4.32; 4.43; 5.14 | 4.15; 4.39; 6.24 |
| Highest disk use, MiB | 1,667; 1,566; 1,699 | 2,058; 2,339; 2,042 |
| Largest node, MiB | 1,531; 1,504; 1,470 | 1,527; 1,520; 1,526 |

The median read costs 9% more CPU time, its p99 is 1.2 ms higher, and its p99.9 has doubled. The highest disk use is 23% higher. None of that was traced.
The CPU time of a whole run was 3.5% higher, and 2.5% lower in three earlier pairs, whose other figures were not kept.
