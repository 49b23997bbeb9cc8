# A restore from copies commits a write that was refused (narrowed)

**Found by** the simulation, whose oracle had an exception for it.

**How it shows.** A cut-off leaseholder logs a write, and its disk is copied. Its successor later refuses the retry. A restore from those copies has the write.

**Cause.** The plan commits the longest log that the copies could elect, because an acknowledged write can be on disk only as an unapplied entry.

**Fix.** An acknowledged entry is on a quorum of the voters of its descriptor, and in every log that they can elect. A restore commits the elected log only as far as both can hold; a voter without a copy may have any entry.
For that, a report has each unapplied entry that ends a term or changes the descriptor, and the range's state there. Two logs diverge at such an entry or at the end of one, so some node can supply the common prefix. Its plan names the last index to apply.
One of two voters keeps its whole log if its disk is the original, because no leader has replaced those entries.

**Cost.** With copies of different times, the newest loses the entries that it does not know to be committed, as a survivor without a majority does. They are above the printed timestamp.
A report has the logged state of a replica once more for each such entry. A node of an earlier release reports none, and its ranges commit the whole elected log.

**Failed attempts.** The first fix committed the second longest log if its last term showed it to be a prefix. That left out two voters, descriptor changes, and copies from different terms.
An independent tester (a model) read that the shorter of two voters' logs cannot be elected, so that neither was committed. The prefix is now cut from the elected log, and needs no election of its own.

**What remains, and why.** Let A be the leaseholder, B a follower that lacks the entry, and C a voter without a copy. In one execution C had the entry, the write was acknowledged, and all nodes then lost power before A synced its commit index. In the other C lacked it, and the write was refused later.
The copies of A and B are equal in both, so one of them gets the wrong result. The plan keeps the acknowledged write.

An entry on a majority of the copies also looks acknowledged, and can still be replaced in two ways. A copy can have the entry before its sync, which a power loss then prevents, and the leaseholder is decommissioned: the last test below shows that, and ends at the oracle's report of the write. Without the entry in the follower's copy, the restore omits it.
Or a later leader has replicated an entry of an earlier term, and the voter with a newer entry was copied before it had that. This was only argued.

**Tests.** `TestRestoreFromAllCopiesOmitsAWriteThatOnlyOneHas`, `TestRestoreOfTwoVotersOmitsAWriteThatOnlyOneHas`, `TestRestoreFromCopiesOfDifferentTermsOmitsAWriteThatOnlyOneHas`, `TestRestoreKeepsAWriteThatWasAcknowledgedJustBeforeTheCopies`, `TestRestoreCommitsEveryEntryThatAMajorityMayHave`, `TestKnownIssueRestoreFromCopiesCommitsARefusedWrite` and `TestKnownIssueRestoreCommitsARefusedWriteThatMostCopiesHave`.
Case: `restore-of-different-terms-commits-refused-write`.
