# One wrong clock and a crash set a staleness floor for all nodes

**Superseded** by [one place for steps of the cluster time](../cluster-time-steps.md) (34342b3f), which removed the known-issue test. The rest of this page describes the earlier state.

**Found by** an independent tester (a model). The system leader's wall clock stepped from 2 s slow to 1 s fast, and its process restarted a second later. All nodes then refused a `staleness` that reached back to before that.

**Cause.** A node saves an era with a floor as soon as its own clock jumps, in case all machines were paused. A leader that has the time ignores saved eras, but one that was starting it took the highest of all.

**Failed attempt.** A starting leader also ignored them if it continued the time of a node whose wall clock had not jumped. The tester's script failed in 2 of 2 runs before, and in 0 of 6 after.
Another tester (a model) then showed wrong answers: after a real pause of all machines, one slow clock that ended at the cluster time discarded the floors that a majority had saved. The change was undone, because a refusal is the smaller harm.
Waiting for a majority of running nodes would delay the start of the time, and was not tried.

**Test.** `TestKnownIssueOneClockAndACrashSetAStalenessFloor`.
