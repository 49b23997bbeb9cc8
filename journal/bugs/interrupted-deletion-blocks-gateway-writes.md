# An interrupted `delete-range` blocks a node's writes for a minute

Found by an independent tester (a model). Case: `interrupted-delete-range-blocks-gateway-writes`.

**Symptom.** A leaseholder died during `delete-range --timeout 5m`, and the command was interrupted. All callers' writes of that interval through the same node got `unavailable` for a minute.

**Cause.** The canceled call stopped retrying, so nothing settled its fence before its expiration.

**Fix.** `revokeDeletion` sends a retry with the same nonce that cannot commit. Its recorded result settles the fence.

**Cost.** One log entry for each part with an unknown outcome.

**Test.** `TestInterruptedDeletionIsRevoked`.

**Rejected.** A lifetime of a few seconds would end a deletion with a long timeout as `outcome_unknown` at every slow failover.
