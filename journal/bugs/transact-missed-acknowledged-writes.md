# A `Transact` that committed nothing missed acknowledged writes

**Found by** independent testers (models). Cases: `transact-misses-acknowledged-write`, `transact-reads-older-value-than-strong-get`, `transact-misses-write-while-time-slews`.
After a failover, or while the cluster time slewed, a read-only function got the old value of a key that it read second.

**Cause.** The snapshot's timestamp came from the leaseholders of the first read. Another leaseholder can be ahead of them. Only a commit validated the reads.
A function that failed with its own error, such as "not found", had the same gap.

**Fix,** in all three clients. After a run that commits nothing, each read after the first is repeated as a strong read.
If every key still has its row from the snapshot, the run stands. Otherwise all reads are repeated at the highest strong timestamp, and the function runs again if one differs.
The next snapshot is at or above that timestamp, so keys that have had a strong read need no other. After two stale runs, strong scans cover [prefixes of their keys](read-only-transact-never-finished.md),
because a function that reads new keys each time could otherwise starve.

**Rejected.** Waiting out a new lease's lead leaves the slew. An uncertainty window depends on clocks. Comparing only the later reads misses a key that was put before the call and deleted during it.
Making each read strong at once would slow the transactions that write, which do not need it.

**Cost.** None for a run that commits, or has one read. Otherwise one round of strong reads, and a second round if a later read was a scan or found a key absent.
A read-only function can now run twice. Without a clock, a write during the run cannot be told from an earlier one of a leaseholder that is ahead.

## Why a read-only function can run again

**Claim.** No client has all four of these:

1. All reads of a run are one snapshot, at one timestamp.
2. That snapshot has every write that was acknowledged before the call, whatever the clocks read.
3. The function runs once.
4. Its first read needs only the leaseholders of its keys, and neither waits for a future timestamp nor delays later writes.

**Proof.** Keys a and z have the leaseholders A and Z, and Z's clock is ahead.

- Before the call, another client's put of z is acknowledged at t(z). No message tells A or the caller of it.
- The function reads a. By 4, that returns without Z, and leaves A's next timestamp below t(z).
- A third client puts a. By 4, it commits at once, at t(a) < t(z).
- The function reads z. By 2, the snapshot is at or above t(z), so by 1 it has the new a. The function has already received the old one.

So that run must be discarded, against 3. The function names z only after it has received a, so the same holds for every leaseholder that the first read has not heard from.
`TestReadOnlyTransactionRunsAgainIfNoSnapshotHasItsFirstRead` runs this history.

27f54bb7 gave up 2, which is a wrong answer. These are the ways to give up 4, and each applies to every `Transact`, because none knows in advance that it will not write:

| First read | Cost |
|---|---|
| Asks every leaseholder for its clock | Each transaction needs all nodes, 450 at full scale. One unrelated node that is down delays it until that node's epoch ends, which was [a bug itself](read-only-transact-never-finished.md) |
| Reads at the highest liveness expiration, above which no write is stamped | That lies seconds ahead, so the read waits that long, or the range's writes do |
| Locks its keys until the function returns | A reader delays writers. The lock of a dead client must end within a second, so a slow function loses its lock, and runs again |

Giving up 3 costs only the runs that meet a write, takes no lock and returns no error, so it stays.
If only z is written, as in `TestKnownIssueReadOnlyTransactionRunsAgainAfterAConcurrentWrite`, a client could move the snapshot forward instead. That needs a strong read for each later read,
also in transactions that write, and cannot restore 3, so it was not built.

**Tests:** `TestReadOnlyTransactionSeesWritesOfALeaseholderThatIsAhead` and its neighbors, their counterparts in both packages, and `TestRandomSeedsWithManyTransactions`.
