# A watch waited on each cut-off node of its region

**Found by** an independent tester (a model). Case: `watch-stays-on-cut-off-nodes`. With four such nodes, the next change took 29 to 50 s.

**Cause.** A gateway without liveness sent keepalives, and checked its liveness only every 10 s. The clients tried every node of the region first.

**Fix.** Such a gateway ends a watch as soon as any of its keys has no replica that serves it. After three failures in their region, all three clients try another.

**Cost.** An HTTP or gRPC watch on a node without liveness ends up to 20 s sooner.
**Tests:** `TestCutOffGatewayEndsAWatchWithoutAReplicaAtOnce`, `TestWatchLeavesALargeRegionThatIsCutOff`.
