# A commit across ranges never succeeded over a slow link

**Found by** an independent tester (a model). Six values of 1 MB in six ranges, over 1 MB/s, timed out after a minute.

**Cause.** An attempt expired 5 s after it began, and a prepared part waited at most 2 s for the others, so that it delays no 3 s read.

**Fix.** After a second attempt with a late part, the coordinator moves the next attempt's expiration ahead by twice the failed attempt's duration.
A leaseholder keeps such a part, without a lock or a log entry, until 5 s before that expiration. So all parts prepare together. To the protocol, that is a delay of the network.
No message changes. A node of 27f54bb7 prepares the part at once or refuses it, and the attempt fails as before. The commit above now takes 25 s.

**Cost.** The first two attempts are still uploaded in vain. A waiting part uses its connection's memory, and stays if its attempt is aborted meanwhile.

**A regression,** found by an independent tester (a model). Case: `dead-clients-commit-starts-after-disconnection`. The parts of a killed client started 5 s after its disconnection, and a recovery committed them over a later put.
A leaseholder now refuses a waiting part whose connection has ended, which aborts the attempt. A live coordinator takes the lost connection for an unknown outcome, as before, and tries again.
Test: `TestScheduledAttemptDoesNotStartAfterADisconnection`. A cancellation with an open connection needed [another fix](gateways-commit-starts-after-disconnection.md).

## Uploads of over a minute

Case: `commit-with-an-upload-of-over-a-minute`.

| Cause | Fix |
|---|---|
| A part that arrived after its attempt's expiration made the call ambiguous, which fixed the expiration of its nonce a minute after that attempt's start | If that was the part's only send, it was never prepared, so the attempt has aborted for certain |
| The minute of a nonce included the start delay | It counts from the attempt's start |
| A part that arrived after that minute did not count as late | It does |
| The start delay was at most a minute | It is at most five. No longer one fits a timeout of 10 minutes |
| Each leaseholder measured the delay on its monotonic clock. In the simulation, an attempt with a delay of four minutes failed for their drift | They wait for the cluster time |

**Cost.** A waiting part keeps its memory, and the vote of a canceled attempt stays, for up to five minutes. In return, a part whose connection has ended is now released within a second.

**What remains.** An upload of over five minutes, as of 8 MiB below 28 kB/s, from a Go client with a longer timeout. A leaseholder must keep the first part until the last has arrived, so some bound stays.

**Tests.** `TestCommitWithSlowUploadsSucceedsAndDelaysNoFollowerRead` and `TestCommitWithAnUploadOfOverAMinuteSucceeds` require five times the upload, and `TestCommitWhosePartsArriveSecondsApartSucceedsInTime` 25 s.
`TestScheduledPartIsRefusedSoonAfterItsDisconnection`. `TestKnownIssueCommitWithAnUploadOfOverFiveMinutesNeverSucceeds` shows the rest.
`TestExpiredPartIsAmbiguousOnlyAfterAResend` covers the first row.

## A commit within one range (open)

**Found by** an independent tester (a model). 8 MB without a `request_id`, over 1 Mbit/s, were uploaded five times and got `unavailable`. With one they took 67 s.
Case: `one-range-commit-with-slow-upload-never-succeeds`.

**Cause.** Its nonce expires a minute after the upload begins, and only a prepare can have a start delay.

No fix was attempted. A leaseholder refuses a nonce that expires more than a minute ahead, so one that arrives early would have to wait as a prepare does, which changes the protocol.

**Test.** `TestKnownIssueCommitInOneRangeNeedsARequestIDForAnUploadOfOverAMinute`.
