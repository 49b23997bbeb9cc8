# A flood of multi-key gets exceeded `--memory` (reduced, still open)

**Found by** an independent tester (a model), also at 6969da2. With 900 HTTP connections that each got 100 rows of 30 kB from 100 ranges, a gateway of 256 MiB reached 943 to 1,501 MiB.

| Cause | Fix |
|---|---|
| A get that had failed still started its other parts | It starts none (`TestRefusedGetStartsNoFurtherPart`) |
| One part in flight kept the rows of all others alive, without a charge | A failure drops them. No test covers this |
| Rows waited for their turn at the encoder without a charge | They are charged first (`TestRowsAreChargedBeforeTheyWaitForEncoding`) |

**Result.** Strong gets peak at 321 MiB, and 3 s gets at 617, in one run each. The documented limit is 384. The rest was not profiled.
Only 75 and 32 gets succeeded in those runs of 12 s: unlike scans, gets have no limit that refuses them early.

**Cost.** One more lock for each part above 768 bytes, and for each large reply.
