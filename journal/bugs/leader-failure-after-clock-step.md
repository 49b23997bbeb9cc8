# The system leader's failure just after a clock step ends all epochs

**Superseded** by [one place for steps of the cluster time](../cluster-time-steps.md) (34342b3f), which removed the notices and the known-issue test. A step of all voters' clocks is still a [known issue](../../docs/known-issues.md). The rest of this page describes the earlier state.

**Found by** an independent tester (a model), on real processes at d3d9c74a. All wall clocks stepped forward, and the system leader stopped 1 to 3.8 s later.

**How it showed.** In 6 of 6 runs, the healthy nodes lost their epochs, and their reads and writes failed for up to about 2 s. Reads at an RFC 3339 time from before the step were refused from then on. No answer was wrong.

**Cause.** With [45cb168b](delayed-report-breaks-notice.md), a forward step withheld the notices for about 4 s instead of one heartbeat. At 0114cf0 the case showed only with a delay of 0.4 s.
The next leader finds no node whose notice excludes a missed step. So it waits 3 s for the stopped one, starts the time from the wall clocks, and records that as a correction.

**Fix.** That commit took a notice that ends 3 s after the jump as the proof of an answer, and a withheld notice needs 3 s to get there.
A report now has `SynchronizedAt`, the leader's time at the last heartbeat whose answer agreed with the node's time. The field is part of version 6 of the protocol between nodes.
On real processes, the tester's case passed with a delay of 2 s (a kill with three and six nodes, and SIGTERM) and of 3.5 s, once each. No staleness was wrong in 350 simulated combinations of a leader's pause, delayed reports and wrong clocks.

**Left open then.** The notices return after up to three heartbeats: one is answered, the next reports that, and the third gets the notice.
In the simulation, the epochs end with delays of 0.5 to 1.5 s, and not from 1.7 s on. With the condition from before 45cb168b, they end with none.
On real processes with the demo's round trips, the window is about 1.8 s. A delay of 1 s still fails, and 1.7 or 1.75 s failed in 4 of 4 runs at 0d5a0bca; such delays passed at 0114cf0. From 1.8 s on, 0 of 7 runs failed.
That condition cannot return, because a read with a staleness could then miss writes: without a round trip, the leader cannot tell a step from its own pause.
An immediate heartbeat after an answer without a notice could shorten the window. It was not tried, because it needs a rate limit and a test with hundreds of nodes.

**Tests.** `TestLeaderFailureAfterAClockStepEndsNoOtherEpoch` has a mutation that restores the former condition. `TestKnownIssueLeaderFailureAfterAClockStepEndsOtherEpochs` shows the rest, with a delay of 1.2 s.
