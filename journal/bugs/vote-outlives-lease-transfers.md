# Each lease transfer postponed the deletion of a vote

**Found by** an independent tester (a model), as simulation seed 7730002490 with `-disaster loss`: "ranges are still exchanging messages", before any recovery.

**Cause.** A vote named voters that no longer had the other participant's range. Its leader asks the directory only after 20 s, and each new leaseholder started that wait again.
In the seed, a probation ended and moved the lease 32 s after the last fault, and the vote's deletion was proposed 28 s later. No request was affected.

**Fix.** The wait counts from the commit.

**Cost.** A new leader looks up the silent participants of old votes sooner.

**Test.** `TestVoteOfAMovedParticipantIsDeletedDespiteLeaseTransfers`.
