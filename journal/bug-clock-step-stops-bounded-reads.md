# A clock step stopped the bounded reads of a cut-off node

**Found by** an independent tester (a model), as a regression of [the fix for resumed clocks](bug-resumed-clock.md). After a forward step of 2 s, every read with `max_staleness=1h` failed for the rest of the partition.

**Cause.** A jump of the wall clock may be a suspension, so the node distrusted its time until a leader confirmed it.

**Fix.** A bound counts the jumps as elapsed time. That is exact after a suspension, and only stricter after a step.

**Cost.** A cut-off node's bounded reads end earlier by the size of the step.

**Tests.** `TestWallClockJumpCountsTowardsAMaxStaleness` and `TestWallJumpsAddUpUntilTheClockIsConfirmed`.

**What remains.** By the code, a new Go client that reaches only the cut-off node is still refused, because a pong does not carry the jump. That was not run.
