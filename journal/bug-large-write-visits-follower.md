# Large writes were uploaded to a follower first

**Found by** an independent tester (a model), at 6969da2. At 3 Mbit/s, 5 of 15 successive puts of 1 MB timed out on a healthy cluster, although each needs 2.8 s.

**Cause.** A ping waits behind the upload, so the leaseholder seemed degraded. The next write then asked another replica for the lease, with its whole value.

**Fix.** Writes of 16 KiB or more go to the last known leaseholder. All 45 puts of three runs then succeeded, with one upload each.
Ignoring such pings would not suffice, since reads wait behind an upload too.

**Cost.** If the leaseholder really is degraded, the first large write to each of its former ranges waits for its redirect, or times out there.

**Test.** `TestSlowUploadsGoOnlyToTheLeaseholder`.
