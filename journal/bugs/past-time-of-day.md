# A read at a past time of day ignored that the cluster time had been wrong

**Clocks that are all slow** are still a [known issue](../../docs/known-issues.md), because [no node can detect them](../cluster-time-steps.md). Commit 34342b3f removed the test of that case. The rest of this page describes the earlier state.

**Found by** a model, while it fixed [reads at the present time of day](wrong-clock-at-restart.md). A node ran an hour slow, and restarted with a correct clock. A get at an RFC 3339 time between two earlier puts returned the later one.

**Cause.** The check used only the present offset of the node's wall clock.

**Fix.** The leader records the end of the last correction: a step, a start ahead of the time that the boot clocks have carried forward, or a slew while most wall clocks are behind by more than the clock bound.
Its answers carry that timestamp, and each node saves it and reports it to the next leader. An exact read at an earlier RFC 3339 time is refused, and a bound is raised to it.
A record that each node keeps by itself would miss new nodes, and would refuse reads after a brief fault of one clock.
An independent tester (a model) found that a restart soon after a sleep of all machines was no step, because the boot clock includes the sleep. A node now renews its anchor within a second of learning of the pause. A restart before that still goes unrecorded.
That tester's script then still got up to three wrong answers in 8 of 13 runs, to reads that arrived before the time had started. So until then a node compares its wall clock with the time that its boot clock has carried forward (`TestRestartedNodeComparesATimeOfDayWithItsResumedTime`).

**Cost.** A step after a sleep of all machines also ends such reads of the time before it, which was right. The field is in version 4 of the data directory and of both protocols. Corrections before the upgrade are not known.

**Reboots.** Clocks that are corrected during a reboot of all nodes look like a longer downtime. An independent tester (a model) also found that a reboot soon after a sleep recorded no correction: 66 reads returned later writes.
Every start that no boot clock has measured now counts as a correction, and so does a node's own reboot until it has the cluster time. That tester's script then got no wrong answer in three runs.
The cost is that a read from before such a reboot needs Unix nanoseconds, also with correct clocks.

**What cannot be detected.** Clocks that are all an hour slow give a node the same inputs as correct clocks an hour earlier. To refuse that read, it would have to refuse every RFC 3339 time.

**Tests.** `TestReadAtATimeOfDayBeforeACorrectionIsRefused` and `TestEveryNodeLearnsOfACorrectionOfTheClusterTime`, with mutations, `TestSuspectedPauseRenewsTheTimeAnchor` and `TestWrongClocksThatDoNotMoveTheClusterTimeAreNoCorrection`.
`TestReadAtATimeOfDayBeforeARebootIsRefused` has a mutation too. `TestKnownIssueReadAtATimeOfDayTrustsClocksThatAreAllSlow` is expected to fail.
