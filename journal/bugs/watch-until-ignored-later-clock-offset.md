# `watch --until` missed a clock offset that began during the watch

**Found by** an independent tester (a model). Case: `watch-until-ignores-clock-offset-at-end`. All nodes rebooted with wall clocks 30 s ahead, which were then corrected. The command exited 0, 30 s early, without about 137 of 203 puts.

**Cause.** The check at the end compared `--until` only with the floor of the times of day. That floor stays at the step until the cluster time slews.

**Fix.** The end of the watch runs the whole check of its start.

**Cost.** The command also fails, after its output, if only the wall clock of the nearest node is off. **Test:** `TestWatchRefusesUntilAfterALaterClockOffset`.
