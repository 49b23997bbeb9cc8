# Bounded reads failed in a cut-off region that had missed a split

**Found by** an independent tester (a model). The region's caches knew the right half, and its replica was unsplit. 12 of 12 bounded reads failed, although `route=local` returned the rows.
Case: `missed-split-fails-bounded-reads`.

**Cause.** A read named the new range, and the store looked only for that ID.

**Fix.** The replica of the first key answers, and its reply carries its descriptor if that is newer. After a missed merge, a read that carries its cached version, as every repeat does, is served from the adjacent older replicas together.

**Cost.** A few comparisons per read, outside the batched point reads.

**Tests.** `TestBoundedReadsUseAReplicaThatMissedASplit`, `TestBoundedReadsUseReplicasThatMissedAMerge`. The simulation's random reads take both paths.
