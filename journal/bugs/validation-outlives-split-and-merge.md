# A commit passed a validation from before a split and a merge

Found by the simulation's seed 15000008129, at commit 58f9dc29. A transaction read the keys `c` and `d`, another caller deleted `d`, and the transaction still committed.

**Cause.** A commit validates its reads in the background, under a lock in its range's table. A split moved its keys to a new range, which has no such lock and accepted the deletion.
A part outside its range cannot commit. But a merge returned the keys before the validation ended, so the old verdict was used.

The split and the merge must both fall within the lock timeout of 2 s. Nodes propose no merge within a minute of a split, so this was not reproduced on real processes. The simulation shortens that minute, and no answer may depend on it.

**Fix.** A verdict holds only for the version of the descriptor at which its validation began. Otherwise the commit validates again, under the same lock. A merge needs a right range without prepared parts, so no other lock can conflict with it.
The other users of such a lock need no change: a split waits for the prepared parts that it would divide, and a plain write has no verdict.

**Cost.** One comparison per validated part, and a second validation for one that overlaps a split, merge or replica change. It was not timed alone.

**Test.** `TestValidationIsRepeatedAfterASplitAndAMerge` commits without the fix.
