# A dead client's reservation blocked its keys for over a second

**Found by** the review of the [fix for long runs](long-transaction-starves.md), which let a reservation last up to 64 s. It had lasted up to 1.5 s before, and the promise is 1 s.

**Cause.** A leaseholder could not tell a dead client from one that was still running its function.

**Fix,** in all three clients. `Transact` reports at most three conflicts, which reserves for 750 ms, and sends a renewal 200 ms after the last one has been answered.
A renewal is a commit of the same keys with `max_timestamp` 1, so no message changes, and no release can commit it. The leaseholder extends the reservation and refuses it, without a lock or a log entry.
It creates none, because the last renewal usually arrives after the commit. A node of 27f54bb7 logs the refusal and reserves the keys anew, for 750 ms.

Renewals end once a run has taken as long as the whole transaction before it, so a function that hangs does not keep its keys. Runs of any steady length are covered.
If renewals fail or are late, as behind a slow upload or a blocked event loop, the next commit reports all its conflicts, and gets the long reservation. So no transaction starves that did not before.

**Cost.** From the third conflict, up to five requests a second with the transaction's keys. Each counts as one key of `--rate`.

**A regression,** found by an independent tester (a model). Case: `renewals-use-up-token-rate`. A renewal was charged like a commit, so a transaction that read and wrote 200 keys took 2,000 keys a second, and its token's other requests got `overloaded`.
A renewal reads and writes no key, so nodes now charge it like an interval: one key at a gateway, and one key for a part in each range from the Go client. All its keys are still checked against the prefixes.
Sending one key per range was rejected: the Python and Node.js clients leave the division to a gateway, and a leaseholder of 27f54bb7 would reserve only that key.
During an upgrade, such a leaseholder validates a renewal that a new gateway has charged as one key. It still writes nothing.

**What remains.** A caller that reports more than three conflicts and then sends nothing may be dead or running. Ending its reservation after 1 s starves the running one, and keeping it blocks the keys of the dead one.
It keeps the long reservation: `TestKnownIssueReservationOutlastsItsClient`, `TestKnownIssueReservationEndsBeforeALongRun`.

**Rejected.** Resending the failed commit as the renewal: it can succeed once a key is absent again.

**Tests.** `reservation_renewal_test.go`, `TestRenewalCountsAsOneKeyOfTheRate`, `transaction_reservation_test.go`, and their counterparts in both packages.
