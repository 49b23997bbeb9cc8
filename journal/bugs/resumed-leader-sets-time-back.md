# A resumed leader sets the cluster time back

**Fixed** by [one place for steps of the cluster time](../cluster-time-steps.md) (34342b3f): `TestResumedLeaderHidesNoWriteFromWithinItsSuspension`. The rest of this page describes the earlier state.

**Found by** a model, in the trace of the seed that showed an [early collection](lagging-leader-shortens-retention.md). It has not been run on real processes.

**How it shows.** The system leader's machine is suspended for 12 s, and the other voters cannot elect a leader. A leaseholder acknowledges a write 2 s into that.
After the leader has resumed, that node accepts a staleness of 1 s, and measures a timestamp below the write, which is over 10 s old. The retention plays no part.

**Cause.** The leader catches up only with reports from nodes that were synchronized within two TTLs. So it continues its own time, and the other nodes follow it back.
It does suspect a pause, but the floor of that pause is near the start of the suspension, whereas the others wrote for up to a TTL longer.
The error ends when the time less the staleness has passed those writes, or the time steps to the wall clocks.

**Left open then.** `TestKnownIssueResumedLeaderSetsTheTimeBelowAWrite` shows it.

**A failed attempt.** `Timekeeper.checkOwnWall` raised the floor of the pause by the jump of the wall clock, up to a TTL. The scenario's first seed then hid no write,
but `TestLeaderFailureAfterAClockStepEndsNoOtherEpoch` and `TestPauseOfAllMachinesHidesNoWrite` failed: a node lost its epoch, and a valid staleness was refused.
A floor from the reports of the nodes that ran on was not tried. It would miss the writes of a leaseholder that has restarted.
