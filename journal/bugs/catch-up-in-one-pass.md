# A catch-up was applied in one pass

**Found by** a developer (a model), who timed the passes of a restarted follower after the fix of [deletions](deletions-stop-store-thread.md). It has no script.

**How it showed.** Single passes applied 870,000 rows in 0.3 s, and 17,000 deletions of intervals in 0.17 s. A leader sends up to 16 MiB at once, which is seconds of such deletions.

**Cause.** The limit on the rows of a pass was checked only between ranges. By reading, each deletion also visited the keys of all conditional writes and increments of its Ready.

**Fix.** After 16,384 rows, the rest of a Ready continues in the next pass, on the path of the injected apply delay. Those keys are searched.
The replica takes no further Ready meanwhile. Otherwise it would acknowledge entries faster than it applies them, and their inputs would be outdated.

**With a replica change.** Such a Ready was at first still applied whole (202 entries instead of 20 in the test), because Raft counts it as applied once it ends.
It now stays in progress, with its messages, until the change has applied. Meanwhile the log is not compacted, because Raft reads the unapplied entries before it campaigns.
Raft's `MaxCommittedSizePerReady` was rejected: the replica would again acknowledge faster than it applies.

A leader was exempt at first, because the change can end its role. It now divides such a Ready too, and checks its role after each part.

**What remains.** A Ready with both a snapshot and a replica change is applied whole.

**Cost.** A further pass for every 16,384 rows of one Ready.

**Test.** `TestCatchUpIsAppliedInSeveralPasses`, `TestCatchUpWithAReplicaChangeIsAppliedInSeveralPasses`, `TestLeaderAppliesAReplicaChangeAndItsBacklogInSeveralPasses`. Half of the random seeds divide a Ready after 8 rows.
