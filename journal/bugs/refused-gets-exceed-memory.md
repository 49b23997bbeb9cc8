# A flood of multi-key gets exceeded `--memory`

What this entry leaves open was later fixed by [reserving replies in advance](../reply-memory.md).

**Found by** an independent tester (a model), also at 6969da2. With 900 HTTP connections that each got 100 rows of 30 kB from 100 ranges, a gateway of 256 MiB reached 943 to 1,501 MiB.

| Cause | Fix |
|---|---|
| A get that had failed still started its other parts | It starts none (`TestRefusedGetStartsNoFurtherPart`) |
| One part in flight kept the rows of all others alive, without a charge | A failure drops them. No test covers this |
| Rows waited for their turn at the encoder without a charge | They are charged first |

**Result.** Peak RSS in MiB, and successful gets in 12 s, from one run each on a shared machine:

| `--memory` (limit), connections, mode | 6969da2 | With the fixes | With the rejected attempt too |
|---|---|---|---|
| 256 MiB (384), 900, 3 s | 652; 33 | 185; 401 | 171; 874 |
| 256 MiB, 900, strong | 367; 73 | 298; 76 | 268; 77 |
| 256 MiB, 1,200, 3 s | | 276; 107 | 360; 114 |
| 256 MiB, 1,500, 3 s | | 302; 426 | 217; 311 |
| 2 GiB (2,560), 5,000 with rows of 50 kB, 3 s | | 1,241 | 982; 358 |

An earlier run of the first row with the fixes reached 617 MiB. That did not recur, and its cause is unknown.
Nothing shows that these causes explain the [excess with stalled clients](../client-limits.md).

**Cost.** One more lock for each part above 768 bytes, and for each large reply.

**Open.** Unlike scans, gets have no limit that refuses them early. Most fail, and some have no answer after 15 s.
A successful read also releases its charge just before its reply takes one, so a caller that is descheduled in between holds rows that no budget counts.

**Scans over gRPC (open).** Another independent tester (a model) scanned up to 300 rows of up to 76 kB on 600 to 900 connections. A gateway of 256 MiB reached 457 to 490 MiB, and 400 to 440 at 6969da2.
Its heap profiles showed that gap, reply buffers that are charged by length instead of capacity, and a buffer that each connection kept.
Only the last, of 80 KiB, is fixed: it returns to the pool after its frame (`TestConnectionKeepsNoBufferAfterALargeReply`).

**Rejected attempt.** Keeping that charge with the caller lowered the peak in only four of five runs. In the last row, 4,391 gets ended in a transport error (median 15 s) instead of 63.
It also failed the router's tests that expect all memory to be released after a read.

**A misleading error.** In this overload, gets failed with "node N has shut down". A connection that was replaced after a silence reported the same as one whose node stops.
It now says that it was drained (`TestReplacedConnectionDoesNotReportAShutdown`).

## What remains

The same loads ran again at 86250a8b, for 12 s each, on a shared machine of 32 cores with a load average of about 60. That load may account for some of the timeouts.

| `--memory` (limit), connections, load | The gateway's peak RSS in MiB, by run | Requests that timed out, or had no answer after 15 s |
|---|---|---|
| 256 MiB (384), 900, strong gets | 334, 301, 266 | 0, 0, 501 |
| 256 MiB, 900, 3 s gets | 260, 170, 298 | 0, 240, 234 |
| 2 GiB (2,560), 5,000, 3 s gets of rows of 50 kB | 993 | 2,707 |
| 256 MiB, 900, scans over gRPC | **501, 466, 471, 428** | 978, 1,201, 705, 789 |

So releasing the connection's buffer did not measurably lower the peak of the scans.
Another of their causes is fixed (`TestReplyOfAScanIsChargedForItsBuffer`): 1.09 MB were reserved for a reply whose buffer had 2.11 MB. Its share of the excess was not measured.
No test shows the timeouts, or the gap between the two charges: both depend on scheduling.
