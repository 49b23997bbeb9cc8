# A restarted node misses the step of a resumed leader

**Superseded** by [one place for steps of the cluster time](../cluster-time-steps.md) (34342b3f), which removed such steps and the known-issue test. The rest of this page describes the earlier state.

The simulation's seed 1300105469 found it at b014729. It has not been shown on real processes, and no fix has been tried.

**How it showed.** The system leader was suspended for 2.4 s, and three of six nodes restarted meanwhile. Just after it resumed, all wall clocks stepped back by about 500 ms.
Two restarted nodes took its lagging time. 33 ms later it stepped to the time of the others, and then crashed. One of the two would still serve a staleness a second later, over 2 s behind.

**Cause.** Not traced. The same symptom had [other causes](delayed-report-breaks-notice.md), which are fixed.

**Test.** `TestKnownIssueRestartedNodeMissesTheStepOfAResumedLeader`.
