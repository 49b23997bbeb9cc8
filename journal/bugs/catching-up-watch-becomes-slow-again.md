# An HTTP watch that was catching up became slow again after each probe

**Found by** an independent tester (a model). Case: `catching-up-watch-becomes-slow-again`. Beside 30 slow watches, a consumer of 2.8 MB/s paused once, and then had repeated gaps of 46 s.

**Cause.** The [check of a socket's backlog](slow-snapshots-stalled-other-watches.md#many-consumers-become-slow-together) applies to unverified streams, and the 16 batches of a probe did not verify one.
The probe filled the socket, which took over a second to drain, so the stream was slow again.

**Fix.** A completed probe verifies its stream. In three runs, the consumer had one gap, and then caught up.

**Cost.** Such a stream can use the quarter of verified streams 16 batches earlier.

**Test.** `TestBacklogOfACompletedProbeMakesNoStreamSlow`.

**What remains.** The one gap is a turn among the slow watches. It took 46 to 48 s, and 7 s at commit 58f9dc29.
No change is lost. In virtual time it takes 33 s (`TestKnownIssueOnePauseDelaysAFastConsumerBehindSlowOnes`).
No fix was tried: after one slow batch, such a consumer looks like a slow one, and [taking those for fast too early](slow-snapshots-stalled-other-watches.md) delayed all fast ones.
