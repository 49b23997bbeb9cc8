# A commit across ranges never succeeded over a slow link

**Found by** an independent tester (a model). Six values of 1 MB in six ranges, over 1 MB/s, timed out after a minute.

**Cause.** An attempt expired 5 s after it began, and a prepared part waited at most 2 s for the others, so that it delays no 3 s read.

**Fix.** After a second attempt with a late part, the coordinator moves the next attempt's expiration ahead by twice the failed attempt's duration.
A leaseholder keeps such a part, without a lock or a log entry, until 5 s before that expiration. So all parts prepare together. To the protocol, that is a delay of the network.
No message changes. A node of 27f54bb7 prepares the part at once or refuses it, and the attempt fails as before. The commit above now takes 25 s.

**Cost.** The first two attempts are still uploaded in vain. A waiting part uses its connection's memory, for at most a minute, and stays if its attempt is aborted meanwhile.

**A regression,** found by an independent tester (a model). Case: `dead-clients-commit-starts-after-disconnection`. The parts of a killed client started 5 s after its disconnection, and a recovery committed them over a later put.
A leaseholder now refuses a waiting part whose connection has ended when it is due, which aborts the attempt. A live coordinator takes the lost connection for an unknown outcome, as before, and tries again.
Test: `TestScheduledAttemptDoesNotStartAfterADisconnection`. A cancellation with an open connection needed [another fix](gateways-commit-starts-after-disconnection.md).

**What remains.** That minute bounds one upload. Without a `request_id`, it also bounds all attempts from the first that expires, because the result of a nonce is kept no longer.

**Tests.** `TestCommitWithSlowUploadsSucceedsAndDelaysNoFollowerRead`. `TestKnownIssueCommitWithAnUploadOfOverAMinuteNeverSucceeds` shows the rest.
