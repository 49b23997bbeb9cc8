# The system leader's failure just after a clock step ends all epochs (open)

**Found by** an independent tester (a model), on real processes at d3d9c74a. All wall clocks stepped forward, and the system leader stopped 1 to 3.8 s later.

**How it showed.** In 6 of 6 runs, the healthy nodes lost their epochs, and their reads and writes failed for up to about 2 s. Reads at an RFC 3339 time from before the step were refused from then on. No answer was wrong.

**Cause.** Since [45cb168b](bug-delayed-report-breaks-notice.md), a forward step withholds the notices for about 4 s instead of one heartbeat. At 0114cf0 the case showed only with a delay of 0.4 s.
The next leader finds no node whose notice excludes a missed step. So it waits 3 s for the stopped one, starts the time from the wall clocks, and records that as a correction.

**No fix was tried.** That commit stays, because without it a read with a staleness can miss writes. A report could instead name the last answer that its node has had, which changes the protocol.

**Test.** `TestKnownIssueLeaderFailureAfterAClockStepEndsOtherEpochs` shows the lost epochs. With the condition from before that commit, the nodes keep them.
