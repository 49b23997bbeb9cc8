# One stalled disk held a watch back by minutes

**Found by** an independent tester (a model). Case: `watch-crawls-behind-many-lagging-ranges`.

**Cause.** A subscription released a lagging replica only after reaching its closed timestamp, and checked twice a second. A stalled node's ranges each stop at another timestamp.

**Fix.** Once a subscription has advanced and releases any span, it releases all lagging ones. It still reaches the lowest closed timestamp first, so a watch advances where every replica lags.

**Cost.** None. **Test:** `TestLaggingReplicasAreReleasedTogether`.
