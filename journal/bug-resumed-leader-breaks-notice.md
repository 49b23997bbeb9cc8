# A resumed system leader stepped the time within its own notice

**Found by** the simulation, seeds 920025486 and 920028637 at c27e6723. A node would have read with a staleness 3 s too far back.

**Cause.** The leader's machine was paused for 4 s, and no other was elected. It answered heartbeats with its old time and a notice of 3 s, and then stepped at once to the time of a node that had kept running. A node that got no further answer relied on that notice.

**Fix.** After a jump of its wall clock, the leader promises no notice until each node has reported its time again, or for 3 s. A node whose wall clock agrees with the cluster time still gets one.
Without that exception, a step of the leader's clock alone prolonged its refusals (`TestStepOfTheSystemLeadersClockIsNoPauseOfAllMachines`).

**Open**, and not attempted. A pause below 3 s is not covered if the running node's first report arrives over 3 s after it.
An independent reviewer (a model) showed that in the simulation, with pauses of 1.5 to 2.5 s: `TestKnownIssueLateReportBreaksTheNoticeOfAResumedLeader`.

**Cost.** Meanwhile, a node whose clock disagrees can refuse a staleness that is shorter than the interval between heartbeats.

**Test.** `TestResumedLeaderPromisesNoNoticeBeforeItCatchesUp`, which failed before. Both seeds pass, among 3,500 consecutive ones.
