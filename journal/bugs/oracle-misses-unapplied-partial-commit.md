# The simulation blamed a second recovery for a loss that the first had reported

**Found by** `simulate -transactions -seed 9300000917`. The oracle was wrong, and the product is unchanged.

**How it showed.** "r1 [,g) keeps a majority, and loses 1 committed writes", in the second of two recoveries.

**Cause.** A transaction put `o` and deleted `e` at 41.800687576 s. Then r1, which has `e`, lost two of its three voters.
Its survivors were complete through 41.650450510 s, and lacked their part. The range of `o` had the commit only in unapplied log entries.
The model learns of a commit from a plan's decisions or from a stored version. This one needed no decision, so the model learned of it
in `Store.Rebuild`, after `RecoverSpan`. It then held a delete of `e` that no survivor had, and charged it to the next recovery.

**Proof.** A stack trace shows that the delete entered the model in the first rebuild, when node 2 stored `o`.
The first plan gives r1 no majority, and lists the transaction as partial without `e`. The trace now prints both at 49.526809 s.
Both plans recover r1 through the same timestamp. With the fix, the model drops the delete in the first recovery, and the seed passes all later checks.

**Fix.** The model takes the commits that a plan lists as partial before it drops versions. That excuses no loss: the dropped write now meets the checks
of the recovery that drops it. Its range must lack a majority, it must be above the printed timestamp, and the outcome must admit it.

**What remains.** An unapplied commit that a plan covers only by `UnverifiedAbove` still enters the model late. That could cause the same false alarm.

**Test.** `TestModelDropsMissingPartOfUnappliedCommit` runs the seed. A change of the simulation's schedule can make it miss this case.
