# Repeated stalls of all nodes step the cluster time

**Found** once on real processes. A developer (a model) then reproduced it in the simulation, with stalls of 0.8 to 1.5 s that are up to 10 ms apart. The time stepped in 6 of 20 seeds within 100 stalls, and in none of 20 with gaps of up to 100 ms.

**Cause**, in the simulation. The system leader changes during the stalls. The last expiration that the new leader's clock has received is over a TTL below the highest one in the log, so `Keeper.canContinue` cannot exclude a missed step.
The keeper stops the time and steps it, although all clocks have run. That the case on real processes had this cause is not shown.

**Open.** No fix was tried: that check protects the staleness after a real step.

**Test.** `TestKnownIssueRepeatedStallsOfAllNodesStepTheClusterTime`. The bug does not show in 100 seeds without that comparison of expirations.
