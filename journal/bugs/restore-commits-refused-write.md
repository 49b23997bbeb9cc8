# A restore from copies commits a write that was refused (narrowed)

**Found by** the simulation, whose oracle had an exception for it.

**How it shows.** A cut-off leaseholder logs a write, and its disk is copied. Its successor later refuses the retry. A restore from those copies has the write.

**Cause.** The plan commits the longest log that the copies could elect, because an acknowledged write can be on disk only as an unapplied entry.

**Fix.** If every voter has a copy, and the end of that log is on no other, it was not acknowledged before the copies were taken. The plan then commits the second longest log, provided that its last term shows it to be a prefix.

**Cost.** With copies of different times, the newest loses the entries that it does not know to be committed, as a survivor without a majority does. They are above the printed timestamp.

**What remains, and why.** Let A be the leaseholder, B a follower that lacks the entry, and C a voter without a copy. In one execution C had the entry, the write was acknowledged, and all nodes then lost power before A synced its commit index. In the other C lacked it, and the write was refused later.
The copies of A and B are equal in both, so one of them gets the wrong result. The plan keeps the acknowledged write.
An independent tester (a model) read that with two voters the shorter log cannot be elected, so the fix left no log to commit, and lost the entries that both had. The second log must now be electable, by the voters that its own replica knows, as a further tester read.
It therefore still commits the whole log with two voters, if its end changes the descriptor, or if no other copy ends in the same term. A report has only each log's last entry, which then proves no common prefix.

**Tests.** `TestRestoreFromAllCopiesOmitsAWriteThatOnlyOneHas`, `TestRestoreCommitsEveryEntryThatAMajorityMayHave`, `TestRestoreKeepsALogWhosePrefixCannotBeElectedByItsOwnVoters` and `TestKnownIssueRestoreFromCopiesCommitsARefusedWrite`.
