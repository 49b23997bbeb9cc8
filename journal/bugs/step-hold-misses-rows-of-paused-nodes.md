# The hold of a step missed the last rows of paused replicas

**Found by** an independent tester (a model). Case: `step-hold-misses-rows-of-paused-nodes`. A gap in [an earlier fix](step-hold-misses-last-rows.md).

**How it showed.** A row's replicas were paused just after its put, and the other nodes rebooted with clocks a day ahead. The row was collected before its TTL had elapsed.

**Cause.** Only the first heartbeat of a new process extended the hold.

**Fix.** A node's first heartbeat after a restart of the cluster time extends it, also if the process is the same.

**Cost.** Such a process can receive rows from after the step before that heartbeat, and reports them too. The hold then lasts for the step plus their TTL, or returns after its release. It still keeps at most twice the step of history.

**What remains.** A heartbeat from before the row that is [delayed past the step](step-hold-misses-step-to-wall-clocks.md#what-remains) counts as the first one.

**Test.** `TestStepHoldCoversTheRowsOfAProcessThatSurvivesTheStep`.
