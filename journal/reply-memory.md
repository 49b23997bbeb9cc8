# Reserving a reply's memory before it is read

## The problem

A read took its memory row by row. Hundreds of large ones each got a part of what they needed, so nearly all failed after most of their work.
Their rows were also charged to nobody between the read and its encoding. The scenario `large-replies` shows both, with 900 connections to a node of 256 MiB.

## The design

| Option | Verdict |
|---|---|
| Reserve the largest possible reply | Rejected by reasoning: most scans with the default limit return a few rows, and a get may return 64 MiB |
| Estimate by range | Rejected by reasoning: one caller's large rows would get another's small gets refused |
| Encode while the client reads | Not built. Only this would let a large get pass [100 stalled clients](bugs/stalled-clients-refuse-others.md) |
| **Estimate by the connection's last reply** | Chosen. A new connection takes the first reply of the previous new one |

The estimate alone refuses nothing. A scan gets a shorter page. A get reads one random key, and waits 200 ms for the memory that this row implies.
Released bytes stay with the request until its reply is encoded. That replaced the per-caller limits on the number of scans, and HTTP's separate charge before its encoder.

## Results

One run of 5 s per load with `--max-procs 2`, on a shared machine with a load average of about 40. The new build's figures are from two runs.

| Load | Before: peak MiB; MB/s served; other clients | After |
|---|---|---|
| gRPC scans of rows of 76 kB | 1,650; 100; 14 of 90 refused | 338, 270; 56, 145; one of 45 timed out, then none |
| gRPC scans of 10,000 rows | 1,681; 9; 14 of 65 refused | 229, 269; 29, 39; none failed |
| Strong HTTP scans of 10,000 rows | 351; 33; up to 1.7 s | 228, 228; 31, 37; up to 254 ms |
| HTTP gets of 3 MB from 100 ranges | The node did not answer for 5 s, which ended the run | 230, 228; 112, 184; up to 491 ms |
| The same, strong | Not reached | 234, 231; 69, 83; up to 267 ms |

**A wrong guess.** In the first row, 900 new connections share an estimate that is too low, and another client once waited 4.2 s. So a page's byte limit is now also the pool divided by the scans in progress.
The next runs had 5, 0.7 and 4.4 s, which shows no gain. In a profile, the collector took over half of the CPU time: 900 gRPC connections leave such a node almost no free heap.

## The scenarios on starved processors

All of `client-limits`, `overload`, `overload-pause` and `ascending-local` passed on 24 shared cores. On four, at a load average of 80, the last two failed:

| Failure | Cause | Change |
|---|---|---|
| The p99 of the time until `overloaded` was 3.0 s | In a second run, all late refusals were of writes that began during the pause. Those queue for the budget of retries | A client that sheds writes fails those at once, unless their outcome is unknown |
| A node of 256 MiB reached 259 and 280 MiB | The heap kept its limit. The binary had 43 MiB resident where the plan has 30, and other native memory about 25 MiB too much | The runtime's limit follows the measured native memory, by up to a quarter |

Afterwards, on the same four cores, the p99 was 1.02, 0.64 and 0.78 s, so one run of three still failed.
With single samples of the native memory, the peaks were 257 to 268 MiB, and all four runs failed. With their decaying maximum, the peaks were 250, 255 and 248 MiB.
