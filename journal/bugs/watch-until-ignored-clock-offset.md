# `watch --until` took a time of day for cluster time

**Found by** an independent tester (a model). Case: `watch-until-time-of-day-ends-early`. After a step of the cluster time, the command exited 0 with 1 of 10 changes.

**Cause.** Only `--timestamp` had the check of a time of day. **Fix.** `--until` has it too.

**Cost.** None. **Test:** `TestCommandsRefuseATimeOfDayWhileTheClusterTimeIsOff`.
