# A step of the wall clocks hid a rollback from cursors

**Found by** an independent tester (a model). Case: `clock-step-hides-rollback-from-cursors`.

**How it showed.** All nodes rebooted on sealed snapshots, and their wall clocks then stepped by 700 ms. One scan returned `new, old, old, old, old`, and a watch resumed without an error.

**Cause.** A cursor's mark was compared only with the present `MinStalenessTimestamp`. A jump of the voters' wall clocks, or a pause, raises that like a second reboot.

**First fix.** A node kept the first sample of its process, and compared each mark with that too. A second reboot, a node that started later, and a Go client still missed the rollback.
Saving that sample with the clock was rejected: that file can outlive the disks to which it belongs, and a sample from a lost history refuses valid cursors.

**Fix.** From cluster version 8 on, the system group records its last 32 restarts of the cluster time, in the entry of their first heartbeat. Views and topologies carry them, and each mark is compared with all. The list is on the disks, so it is rolled back with them.
A Go client fetches the list whenever it sees another floor.

**The same list fixes backups.** A chain accepted any of its holds from after the previous run as the record of the last one. So the hold of a failed attempt, on a snapshot, hid the loss of the run that followed. A manifest now has a mark too.

**A regression of that fix.** It removed the first sample, and a snapshot from before `finalize` has no list. So one step hid such a rollback again. An independent tester (a model) found that; the case is `rollback-to-before-finalize-is-hidden-from-cursors`.
The mark of a cursor or a pong now says whether its node had a recorded restart. A list that is not full and begins after such a mark has lost that record. Without any record, the node's present restart stands for the list.
The active version alone was rejected as proof: a repeated `finalize` hides the rollback, and a node that has missed a restart can issue a mark that looks lost.

**The same gap in backups.** After a rollback to before `finalize` and a second restart, the hold of a failed attempt hid the loss of a run again. A model read that, and a test on a server confirmed it.
That hold, or a later backup of another chain, now counts only if the time has not restarted since the run, or the list begins before the run. Otherwise the chain needs the run's own hold or time, at any cluster version.
So a chain whose last run has lost both ends at a restart before `finalize`, even without a rollback. That takes two failures to store a manifest, or a run later than `backup_hold`.

**Before `finalize`.** The previous release stops at an unknown command, so the system group records nothing, and a second restart hid a rollback from a Go client. Case: `second-reboot-hides-rollback-before-finalize`.
Each node now keeps the restarts of its own samples in its stored view, whose unknown fields that release ignores, and adds them to a topology. Every snapshot has that file, so a restore in place replaces it too, unlike a new file.
A sample drops the restarts that it cannot have followed. The list may have gaps, so it only proves a rollback, and never its absence. It costs one write of the view per restart.

**Cost.** One byte in a cursor and in a pong. One command per restart, and up to 700 bytes in each update of a view and each topology. A Go client fetches one topology after each restart, and a backup run one more.

**What remains.** The 32nd later restart drops a rollback from the list. Cursors rarely last that long, because they need the history of their timestamp.
A node that was down for the first restart, or ran an earlier release, has no record of it. A gateway does not compare the cursors from the two heartbeats after `finalize` with its own list.
A cursor from before `finalize` has no mark, because a node of the previous release refuses any further byte: `TestKnownIssueCursorFromBeforeFinalizeExposesNoRollback`. A Go client that only watches gets no pongs, and depends on its cursor.

**Tests.** `TestCursorExposesARollbackAfterAClockStep`, `TestCursorExposesARollbackAfterASecondReboot`, `TestCursorExposesARollbackToBeforeFinalizeAfterASecondReboot`, `TestGoClientStopsAfterARollbackToBeforeFinalizeAndASecondReboot`, `TestRestartsExposeARollbackToBeforeTheFirstRecord`, `TestGoClientStopsAfterARollbackAndASecondReboot`, `TestGoClientStopsAfterARollbackAndASecondRebootWithoutFinalize`, `TestGoClientContinuesAfterTwoRebootsWithoutFinalize`, `TestHoldOfAFailedBackupHidesNoRollback`, `TestHoldOfAFailedBackupHidesNoRollbackToBeforeFinalize`, `TestChainContinuesOnTheHoldOfAnEarlierAttempt` and `TestRestartsExposeARollbackUntilTheListIsFull`.
