# A dead voter kept a read-only node empty

**Found by** an independent tester (a model). Case: `dead-voter-blocks-read-only-repair`.

**Cause.** Non-voters moved only once a range's voters were valid, which they never are while a dead one has no replacement. That also stopped the decommission of a read-only node.

**Fix.** Non-voters wait only for a repair that some other node has the space for.

**Test.** `TestNonVotersMoveWhileADeadVoterHasNoReplacement`.
