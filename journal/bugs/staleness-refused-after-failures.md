# A clock step after a failure refuses a staleness for 3 s

**Superseded** by [one place for steps of the cluster time](../cluster-time-steps.md) (34342b3f). Reads are now interrupted only briefly: `TestStepOfTheLeadersClockAfterAFailureInterruptsReadsBriefly`. The rest of this page describes the earlier state.

**Found by** an independent tester (a model), once at 6969da2: the system leader's clock jumped just as another node died, and its 3 s reads failed for 2 s. No answer was wrong.
The simulation shows refusals for 3 s, against under 1.5 s while all nodes run.

**Cause.** `updatePause` counts a node that has not reported since the leader's jump as if its clock had jumped too. With the leader, the dead node is a majority of three until its report expires.

**Failed attempt.** Such a report counted for only a second, which ended the refusals. But take a pause of all machines, after which one follower resumes 2 s late, and the other's wall clock has stopped.
Until the late node reports, the leader has the same clocks and messages as after the step. With the change, it would have read with a staleness of 30 s below a write that was a minute old, although most clocks had jumped.
Any shorter wait has that effect for some delay of the report, so the refusal stays.

**Tests.** `TestKnownIssueClockStepAfterAFailureRefusesAStaleness` shows the refusal. `TestLateReportAndOneStoppedWallClockHideNoPauseFromTheLeader` fails with the attempt.
