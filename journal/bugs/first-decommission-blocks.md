# The first of two decommissions blocked for five minutes

**Found by** an independent tester (a model). Case: `first-decommission-blocks-after-power-loss`.

**Cause.** After a power loss, the replicas of one lost node stay until its region's other node is dead or decommissioned. The command waited for them, and named only the nodes that the system group waited for, while half of the ranges waited for that other node.

**Fix.** The progress of a written-off node also names the absent nodes that ranges wait for, and the command returns with them. The decommission of a node that is not written off waits as before, so that no script takes an early return for its end.

**Test.** `TestSummaryOfAWrittenOffNodeNamesTheOtherAwaitedNodes` and `TestDecommissionReturnsOnceAPollNamesAwaitedNodes`.
