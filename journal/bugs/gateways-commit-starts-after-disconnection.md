# A canceled commit started seconds later

**Found by** an independent tester (a model). An HTTP caller disconnected while the parts of its commit waited for their [delayed start](commit-with-slow-upload-never-succeeds.md).
They committed 5 to 7 s later, over a put that had been acknowledged meanwhile. A canceled context of the Go client did the same.

**Cause.** A leaseholder refused a waiting part only if that part's connection had ended. A gateway's connection outlives its callers, and a cancellation sent nothing.

**Fix.** When the context is canceled during an attempt with a start delay, the coordinator queries all parts, as a recovery does. A query that precedes its part aborts the attempt.
A leaseholder refused a query over 15 s before its attempt's expiration, so queries and decisions may now precede that by `MaxStartDelay` more. No message changes.
A timeout needs no query, because an attempt starts at least 5 s before it.

**Cost.** The vote of such an abort stays in memory until the attempt expires, for up to `MaxStartDelay` and 5 s. The caller still gets `outcome_unknown`, because it does not wait for the queries.

**Tests.** `TestCancellationAbortsAScheduledAttempt`, `TestScheduledAttemptDoesNotStartAfterACancellation`.
