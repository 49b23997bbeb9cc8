# A restarted node answered its first read at an RFC 3339 time with later data

**Found by** an independent tester (a model). All machines slept for 8 s, and one process restarted.

**Cause.** The node checked its wall clock before it had the cluster time, against a boot clock that had counted the sleep. The read then waited, and was served on a cluster time that was 8 s behind.

**Fix.** An HTTP get or scan waits until the node has the cluster time or relies on its estimate, and repeats the check after the read. The tester's script then passed 12 of 12 runs. With the second check alone, 1 of 6 failed.

**Open**, and not attempted. An independent reviewer (a model) showed two cases. A node that has no cluster time after 2 s relies on its estimate, and returns the later data (`TestKnownIssueRestartedNodeTrustsATimeOfDayAfterASleep`).
The command line checks only before its read (`TestKnownIssueCommandChecksATimeOfDayOnlyBeforeTheRead`, against a fake node).

**Cost.** Such a read waits for up to 2 s after a restart, on top of its timeout. On a rebooted node without a majority it fails with `unavailable`.

**Tests.** `TestTimeOfDayIsCheckedAgainAfterTheRead` and `TestReadAtATimeOfDayWaitsForTheNodesClock`, which failed before.
