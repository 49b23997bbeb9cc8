# A transaction over expiring rows stopped their writers

**Found by** an independent tester (a model). Case: `transact-over-expiring-rows-blocks-writers`.

**How it showed.** 200 puts a second with a TTL of 30 s went to one prefix, and one `transact` counted that prefix and stored the count. No put was acknowledged for 30 s. The transaction committed once nearly all rows had expired.

**Cause.** An expiry is a conflict, and no reservation prevents it. From the third conflict on, each run reserved the prefix for the next, which failed again.

**Fix.** All three clients keep the lowest expiry of the rows that a run has received. If the next run's timestamp has reached it, that run's commit has a `conflict_count` of 0, and the renewals stop.
The leaseholder cannot decide that: a range without expiring rows would keep its reservation for as long as another range fails the commits.
In three runs of the case, with a timeout of 40 s on `transact`, all 24,039 puts succeeded, with no gap above 0.1 s. The transaction timed out. Without a timeout, it did not end within 10 minutes.

**Cost.** One comparison per row of a transaction. A transaction that reads a row whose TTL is shorter than a run gets no reservation, also if others keep renewing that row.

**Tests.** `TestTransactReservesNothingWhileItsRowsExpire`, `test_transaction_reserves_nothing_while_its_rows_expire`, and its Node.js counterpart.

## What remains

The transaction itself starves while rows expire during each run. Before, it ended only by stopping the writers until the prefix was empty.
Its writes get a timestamp after the run, at which its reads must still hold. A commit at the read timestamp would be below a closed timestamp. Ignoring expiries would let a transaction renew a lease that has expired, which a reader may have seen.
`TestKnownIssueTransactionStarvesWhileItsRowsExpire`.
