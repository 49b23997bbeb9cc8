# A deletion of an interval was repeated until its timeout after a merge

**Found by** an independent tester (a model), from reading. The simulation reproduced it.

**Cause.** A range records its refusal of an interval that ends beyond it under the write's nonce. If that reply was lost and the ranges then merged, the leaseholder told the router to retry, and each retry got the recorded refusal again.

**Fix.** Such a retry gets a final `condition_failed` without a key, and the router repeats that part with a new nonce. The record stays, because it keeps a delayed attempt from deleting later writes.
The simulation's oracle required a key in every such refusal. It now also accepts this one error, and still requires that no attempt takes effect.

**Cost.** A Go client of an earlier release returns that error, where it had waited for its timeout.

**Tests.** `TestRepeatOfADividedDeletionGetsAFinalResultAfterAMerge` and `TestPartWhoseRangesHaveMergedIsRepeatedWhole`.
