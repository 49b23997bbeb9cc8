# One wrong clock and a crash set a staleness floor for all nodes

**Found by** an independent tester (a model). The system leader's wall clock stepped from 2 s slow to 1 s fast, and its process restarted a second later. All nodes then refused a `staleness` that reached back to before that.

**Cause.** A node saves an era with a floor as soon as its own clock jumps, in case all machines were paused. A leader that has the time ignores saved eras, but one that was starting it took the highest of all.

**Fix.** A starting leader also ignores them if it continues the time of a recently synchronized node whose wall clock has not jumped. It has no cost.

**Test.** `TestSavedStalenessFloorNeedsTheJumpOfANodeThatKeptRunning`, which failed before. The tester's script failed in 2 of 2 runs before, and in 0 of 6 after.
