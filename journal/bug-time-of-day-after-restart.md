# A restarted node answered its first read at an RFC 3339 time with later data

**Found by** an independent tester (a model). All machines slept for 8 s, and one process restarted.

**Cause.** The node checked its wall clock before it had the cluster time, against a boot clock that had counted the sleep. The read then waited, and was served on a cluster time that was 8 s behind.

**Fix.** HTTP gets and scans repeat the check after the read. A read that is answered before the node has the cluster time, and the command line's single check, are not covered.

**Cost.** A few clock readings per read at an RFC 3339 time.

**Test.** `TestTimeOfDayIsCheckedAgainAfterTheRead`, which failed before.
