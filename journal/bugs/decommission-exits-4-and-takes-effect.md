# `decommission` exited with 4, and took effect

**Found by** an independent tester (a model), at 4eacda4d. Case: `decommission-exits-4-and-takes-effect`.

**How it showed.** The node of `--host` died while the command followed the progress. It exited with 4, which says that nothing has changed, and the target was removed for good.

**Cause.** The command returned the error of its last poll. `drain` shares that code. `--region` likewise returned one node's refusal while the others were being removed.

**Fix.** Once a handover has started, a failure is `outcome_unknown`. An interruption keeps its code 130.

**Cost.** None.

**Test.** `TestFailedDecommissionThatHasStartedExitsWith5`.
