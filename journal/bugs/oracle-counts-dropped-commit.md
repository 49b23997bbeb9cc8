# The oracle counted a commit that the restore was about to drop

**Found by** the simulation: seed 22000000732 with `-disaster restore -transactions`, at 9ca0301e.

**How it showed.** `the transaction commits twice`. One attempt was in flight when the copies were taken, and was aborted afterwards. A later attempt committed, and the restore then committed the first.

**Cause.** The oracle checks a plan's commits before it drops the versions that the plan gives up. Both ranges were recovered through about two seconds before the later commit, so the restored cluster has only one.

**Fix.** The oracle accepts the earlier attempt, and requires after the recovery that no version of the later one is left. The product is unchanged.
A second reader (a model) confirmed the false alarm, and showed that the first version accepted a plan that commits both attempts. The oracle rejects that again.

**Test.** `TestRestoreCommitsAnEarlierAttemptOnlyIfItDropsTheLaterOne`. The seed passes.

**Reverted.** A review of the promises (a model) found that this accepts [a known issue](restore-commits-refused-write.md): the restore commits an attempt that the original cluster has aborted.
The oracle now forgets no outcome, for single writes either, and names that violation. `TestKnownIssueRestoreFromCopiesCommitsAnAbortedAttempt` is its expected failure, and `TestRestoreMustNotCommitAnAttemptOfADecidedTransaction` replaces the test above.
One of 1,500 seeds with `-disaster restore` reaches it. No change can prevent that, so a batch prints such a run as an expected failure, and goes on. The directed tests in `refused_write_test.go` fail on the cases that a restore can avoid.

**Independent test.** An independent tester (a model) found that the expected failure also covered a restore that keeps two commits of one call, which the earlier oracle had rejected.
That fails a batch of seeds again: `TestRestoredRefusalExcludesTwoKeptCommits`. No seed has shown it.
