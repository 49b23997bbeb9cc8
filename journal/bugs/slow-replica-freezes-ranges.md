# One slow replica kept mergeable ranges frozen

**Found by** an independent tester (a model). Case: `slow-replica-keeps-ranges-frozen`. With a read-only node 900 ms late, 12% of the puts took over 0.5 s.

**Cause.** A merge froze the right range, waited for every replica, and aborted. The abort raised that range's version, which the planner took for a new order without a backoff.

**Fix.** The freeze follows only if all replicas have applied the merge's begin in time, which delays no write. The planner keeps its backoff across versions.

**Cost.** A merge takes about one round trip longer; its freeze does not. A replica that becomes slow between the two steps still causes one freeze of up to a second.

**Failed attempt.** With the same timeout for both steps, a replica just below it passed the first and froze the range.

**Test.** `TestSlowReplicaFreezesNoRange`.
