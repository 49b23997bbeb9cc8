# Large writes were uploaded to a follower first

**Found by** an independent tester (a model), at 6969da2. At 3 Mbit/s, 5 of 15 successive puts of 1 MB timed out on a healthy cluster, although each needs 2.8 s.

**Cause.** A ping waits behind the upload, so the leaseholder seemed degraded. The next write then asked another replica for the lease, with its whole value.

**Fix.** A write takes the detour only if the node's delay exceeds its own upload time at 800 kbit/s.
The first version exempted all writes from 16 KiB. Another independent tester (a model) found that puts of 20 kB then waited for a node with 2 s of delay.
Ignoring such pings would not suffice, since reads wait behind an upload too.

**Cost.** If the leaseholder really is degraded, but by less than that (10 s per MB), the first large write to each of its former ranges waits for its redirect, or times out there.

**Open.** A third independent tester (a model) found that the constant fails on both sides. A measured upload time, or a detour without the value, would need none. Neither was tried.

| Case | Failed puts | Test |
|---|---|---|
| 130 kB at 400 kbit/s, healthy nodes | 8 of 15; none with the first version, and 9 at 6969da2 | `TestKnownIssueVerySlowUploadsGoToAFollowerFirst`, with the workload of the first version's test |
| 250 kB through a gateway, with a delay and a timeout of 2 s | 23 of 269; none at 6969da2, so this is a regression | `TestKnownIssueVeryLargeWriteWaitsForASlowFormerLeaseholder` |

**Tests.** `TestSlowUploadsGoOnlyToTheLeaseholder` and `TestLargeWriteAvoidsANodeWhoseDelayExceedsItsUploadTime`. On real nodes, no put failed in three runs of either case.
