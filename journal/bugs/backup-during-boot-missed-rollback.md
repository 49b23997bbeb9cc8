# A backup that started while the nodes booted missed a rollback

**Found by** an independent tester (a model). Case: `backup-during-boot-misses-rollback`.

**How it showed.** A failed attempt had left its hold on sealed snapshots. The first run after a rollback to them succeeded, and a restore of the chain had 10 rows that the cluster lacked. With nodes of 27f54bb7, the run succeeded at any time.

**Cause.** The check took the [list of restarts](clock-step-hid-rollback.md) as complete if it had none after the last run. A node without the cluster time lacks the present restart, and 27f54bb7 lists none.

**Fix.** The check follows the run's first strong read. If its node still lacks the cluster time, only the run's own hold or time counts, and the check is otherwise repeated.
Without a list, the hold of an earlier attempt counts only above `age_floor`, and a later backup of another chain only while that floor is zero.
An unchanged floor was rejected as proof, because 27f54bb7 gives two reboots on one snapshot the same one.

**Cost.** On nodes of 27f54bb7 whose time has ever restarted, a chain that has lost its hold ends once another chain has a later run.

**Tests.** `TestBackupDuringTheBootExposesARollback` and `TestHoldOfAnEarlierAttemptCountsOnlyWithoutAnUnknownRestart`.
