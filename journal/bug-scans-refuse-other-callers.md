# One caller's scans got those of others refused

**Found by** an independent tester (a model), at 6969da2. Beside one gRPC connection with 64 scans of 3 MB, up to 20 of 168 small scans of another client were refused.
The same happened for a second after a leaseholder's death, beside 500 strong scans a second.

**Cause.** A gateway had one limit on the scans in progress. It fell after any refusal, also that of a caller's own share, and scans that waited for a leaseholder filled it.

**Fix.** Each connection has its own limit, and a second one for scans that need a leaseholder, as its memory does. The Go client also has both. No small scan was refused in three runs of either case.

**Cost.** Four map operations per page. Only memory now bounds the scans of many connections together, as it does their gets.

**Tests.** `TestRefusedScanLimitsOnlyItsOwnCaller` and `TestScansThatWaitForALeaseholderDoNotLimitFollowerScans`.
