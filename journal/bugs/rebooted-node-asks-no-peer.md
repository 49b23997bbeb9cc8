# A rebooted node refused `max_staleness` although a neighbor had the time

**The remaining case is fixed** by [one place for steps of the cluster time](../cluster-time-steps.md) (34342b3f): `TestRebootedGatewayTakesTheTimeOfARestartedNode`. The rest of this page describes the earlier state.

**Found by** an independent tester (a model). Two regions were lost, and one of two survivors rebooted. It refused all 54 reads of its own replicas.

**Cause.** A gateway asked only a read's target for the time, which was the node itself.

**Fix.** While a gateway has no time at all, a refused read pings another node, at most one per 100 ms. A read with route `local` can fail before the answer: 1 of 297 reads failed in three runs of the tester's script.

**Cost.** Up to ten new connections a second from such a gateway, also in the first 2 s of a restarted one that gets reads with a staleness.

**Test.** `TestGatewayWithoutTheTimeAsksAnotherNodeForALocalRead`, which failed before.

**Left open then**, and not attempted: a gateway takes only a synchronized time from others, not the estimate of a restarted process (`TestKnownIssueRebootedGatewayIgnoresTheEstimateOfARestartedNode`).
