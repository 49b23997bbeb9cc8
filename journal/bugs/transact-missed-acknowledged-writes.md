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

Let a function read key a, and then a key z of its choice, on another leaseholder.

- If a write of z was acknowledged before the call, a single run must return it. The snapshot must then be at or above it, and a must be read there, since a can change in between.
- The function gets a before it names z. So the first read's timestamp must already bound the acknowledged writes of **every** leaseholder.
- The leaseholder of a knows no such bound. The client can be new, and without a clock the cluster time bounds nothing.

So a single run needs a global bound before the first read of every `Transact`, including those that will write. The cluster has two sources for it:

| Source | Why it was not built |
|---|---|
| Ask every leaseholder | Each transaction then needs all nodes, 450 at full scale. One unrelated node or range that is down delays or fails it, which was [a bug itself](read-only-transact-never-finished.md) |
| The highest liveness expiration, from the system group. No write is stamped above its node's | That lies seconds ahead, and a read there must wait for it, or make the range's writes wait. Every transaction would take that long |

This shows that a single run costs one of those, not that it is impossible. A rerun costs only the runs that meet a write, takes no lock and returns no error, so it stays.
`TestKnownIssueReadOnlyTransactionRunsAgainAfterAConcurrentWrite` shows it.

**Tests:** `TestReadOnlyTransactionSeesWritesOfALeaseholderThatIsAhead` and its neighbors, their counterparts in both packages, and `TestRandomSeedsWithManyTransactions`.
