# A transaction whose run took over 1.5 s starved

**Found by** an independent tester (a model). With 12 dependent reads from a distant region, it had not committed after 29 conflicts.
Case: `distant-transaction-starves`.

**Cause.** A reservation ended after 1.5 s, whatever a run took.

**Fix.** It keeps growing by 250 ms per conflict, up to 1.5 times the mean run, which the leaseholder computes from `first_read_timestamp` and `conflict_count`. A run of over 64 s can still starve, because that count ends at 255.
Reads cannot renew a reservation: they name no transaction, and may go to other ranges. `Transact` [sends renewals](reservation-outlasts-its-client.md), so the following applies to plain commits.

**Cost.** Other writers of those keys wait for a whole run. If the client dies, or its next run writes nothing, they wait for the whole reservation. Runs of up to 1 s are unaffected.

**Tests.** `TestTransactionWithLongRunsDoesNotStarve`. `TestKnownIssueReservationOutlastsItsClient` shows the wait for a dead client.
