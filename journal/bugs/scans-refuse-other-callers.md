# One caller's scans got those of others refused

**Found by** an independent tester (a model), at 6969da2. Beside one gRPC connection with 64 scans of 3 MB, up to 20 of 168 small scans of another client were refused.
The same happened for a second after a leaseholder's death, beside 500 strong scans a second.

**Cause.** A gateway had one limit on the scans in progress. It fell after any refusal, also that of a caller's own share, and scans that waited for a leaseholder filled it.

**Fix.** Scans with a `limit` of up to 100 count separately, and so do those that need a leaseholder. No small scan was refused in three runs of either case.

**A fix that was undone.** 58c0a5a9 gave each connection its own limit. An HTTP/1.1 connection has one scan at a time, so none applied.
Another independent tester (a model) found that 1,500 connections then completed 857 scans instead of 5,071; they now complete 4,610 to 4,979. So the callers still share one limit.

**The second fix.** A caller is exempt from it while its scans stay within half of the mean of the callers that have any. Connections with one equal scan each are never exempt.

**A removal that was rejected.** Without the lower limit after a refusal, 300 connections completed 78 and 80 scans of 2.5 MB in 10 s on a gateway of 512 MiB, against 899 and 1,097 with it.

**Cost.** Four map operations per page.

**Since then,** a gateway limits its callers [by memory](../reply-memory.md), and the second fix is gone. `TestLimitOnScansSparesOtherKindsOfScan` covers the first.
