# A transaction over expiring rows stopped their writers

**Found by** an independent tester (a model). Case: `transact-over-expiring-rows-blocks-writers`.

**How it showed.** 200 puts a second with a TTL of 30 s went to one prefix, and one `transact` counted that prefix and stored the count. No put was acknowledged for 30 s. The transaction committed once nearly all rows had expired.

**Cause.** An expiry is a conflict, and no reservation prevents it. From the third conflict on, each run reserved the prefix for the next, which failed again.

**Fix.** All three clients estimate the interval of the next run from the last two read timestamps. If a row that this run has received expires in it, and has not been written since the previous run, the commit has a `conflict_count` of 0, and the renewals stop.
The same holds if a scan has stopped early, and one of its rows expires during this run. The first reservation is always made.
The leaseholder cannot decide that: a range without expiring rows would keep its reservation for as long as another range fails the commits.
In three runs of the case, with a timeout of 40 s on `transact`, all 24,000 puts succeeded, with no gap above 0.4 s. The transaction timed out. Without a timeout, it did not end within 10 minutes.

**Cost.** Three comparisons per row of a transaction. Rows whose TTL is below three runs cannot be predicted, so their writers can still wait for that long.

**Failed attempts.** The first version reserved nothing after a run in which a row had expired. An independent tester (a model) showed that transactions then starved although one run in four had no expiry, or although the row was always renewed in time. Case: `txcheck4-occasional-expiry-starves-transact`.
The second lacked the rules for the first reservation and for partial scans. Another tester showed starvation over rows that are renewed less often than once per run, and blocked writers beside a scan of the oldest rows. Case: `last6-expiry-prediction`.

**Tests.** `TestTransactReservesNothingWhileItsRowsExpire`, `test_transaction_reserves_nothing_while_its_rows_expire`, and its Node.js counterpart; `TestTransactReservesOnlyOnceIfItsPartialScansExpire` and `TestTransactReservesARowThatIsWrittenBeforeItsExpiry`.

## What remains

The transaction itself starves while rows expire during each run. Before, it ended only by stopping the writers until the prefix was empty.
Rows that are renewed late look the same, so a transaction over those starves if its first reserved run fails.
Its writes get a timestamp after the run, at which its reads must still hold. A commit at the read timestamp would be below a closed timestamp. Ignoring expiries would let a transaction renew a lease that has expired, which a reader may have seen.
`TestKnownIssueTransactionStarvesWhileItsRowsExpire`.

A third tester found a regression of the rule for partial scans. Case: `last7-partial-scan-starves-transact`. With runs of 1 s, a busy key, and an expiry every 1.3 to 1.8 s, 9 of 10 transactions did not commit in 30 runs; before the fix, all 9 did.
The fix stays, because the earlier bug stopped all writers of a prefix. Judging only the last row of the scan passed those cases in Python, but not a scan of one row. `TestKnownIssuePartialScanReservesNothingForARunWithoutAnExpiry`.
By reading, a transaction that gets other expiring keys in each run still keeps its reservation.
