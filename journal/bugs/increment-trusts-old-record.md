# An increment with the request ID of an old put returned 0

**Found by** a developer (a model), as the remainder of [an earlier fix](misleading-results-of-writes.md).

**How it showed.** A put had a `request_id` before `upgrade finalize`. After the retention, an increment with that ID returned 0, and added nothing. In a Go client's `WriteBatch` or `WriteAsync`, it did so at any age.

**Cause.** Such a record equals that of an increment to 0. Only `Client.Increment` read the key at the record's timestamp to tell them apart, and it took a failed read for a confirmation.

**Fix.** The record of an increment now stores a sum of 0 too, in a form that the earlier release reads. For a record with neither mark, the leaseholder reads the key's version, so every interface has the check. If that version is collected, the increment gets `outcome_unknown`.

**Cost.** One byte in the record of an increment to 0, and a read on the store's thread for each repeat of an unmarked record. An increment to 0 that the earlier release has recorded gets `outcome_unknown` if it is repeated after its version was replaced and collected. While a leaseholder runs that release, its answer is not checked.

**A regression,** found by an independent tester (a model). Case: `repeated-increment-to-zero-loses-its-result`. The first fix gave up on every record below the collection threshold, although the current version of a key is never collected.
The leaseholder now reads at the threshold, and a version with the record's timestamp decides.

**What remains.** Once that version is collected, an old put and an old increment to 0 leave the same record and the same rows, so no answer is right for both.
Returning 0 would acknowledge an increment that added nothing, so it stays `outcome_unknown`, until the record ends after 24 hours: `TestKnownIssueOldIncrementToZeroLosesItsResult`.

**Tests.** `TestIncrementWithTheRequestIDOfAnOldPutReturnsNoSum`, `TestCurrentVersionVerifiesAnOldRecordAfterTheRetention`.
