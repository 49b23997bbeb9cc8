# The oracle credited a new leader with a sample that it had not used

**Found by** the simulation: seed 15000006737 at 218072f1, and 15000006777 at 58f9dc29. "n2 sets the cluster time back by 179ms, of which its clocks and samples explain 108ms".

**Cause.** The check was wrong. An injected skew had left n2's clock 180 ms behind. It became the system leader, and its keeper copied that clock.
A late answer of its predecessor then corrected the node's clock, and the oracle lowered the allowed lag. The keeper takes no samples, so it sent what it would have sent had that answer been lost, which the oracle allows.

n2's own estimate of its lag was too low (0 instead of 37 ms), but only because an injected skew does not widen the uncertainty, as the delays that it stands for would.
With or without a late sample, the lag that a leader passes on [could break the bound of a staleness](new-leader-lag-adds-to-staleness.md).

**Fix.** For a leader's first answer, the oracle allows the lag of the moment at which it applied the first entry of its term. But it exceeds the present lag only by as much as later samples have advanced the clock, and only for an answer of that term. The rule for further answers is unchanged, and so is the check of the documented bound.

**Test.** `TestLeaderMaySetTheTimeBackOnlyByItsLagAtTheStartOfItsTerm`. Both seeds pass at their commits with only this change.
