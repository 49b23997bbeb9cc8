# After one node died, the watches of its region never advanced

**Found by** an independent tester (a model). Case: `watches-stall-for-good-on-distant-replica`. 600 watches made no progress in 100 s, although their range was available.

**Cause.** Every 10 s a gateway canceled each subscription on a distant replica, even if no nearer one existed. Each new one first reads storage, and together they needed more than 10 s.
Watches also never probed a node that the gateway had marked as down.

**Fix.** A subscription moves only if another replica ranks first, and only once it has caught up. Choosing replicas probes the nodes that are marked down but live.

**Cost.** None. **Test:** `TestRebalanceMovesOnlyACurrentSourceWithABetterReplica`.
