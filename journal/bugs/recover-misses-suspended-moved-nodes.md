# A repeated `recover` missed moved nodes, and accepted them as lost

**Found by** an independent tester (a model). Case: `repeated-recover-misses-moved-nodes`.

**How it showed.** After all nodes had moved, `recover` was interrupted. The repeat found only one node, and advised naming the others as lost. That gave up 30 acknowledged writes.

**Cause.** A suspension restarts a node's services, which forget the announced addresses. Only copies announced themselves again, and only their reports had the addresses.

**Fix.** Every suspended node that has moved announces itself to its seeds once a second, and every suspended node reports the addresses that it and its seeds know.

**Cost.** Inspecting a suspended node waits up to 1 s for a seed that does not answer.

**Test.** `TestRepeatedRecoveryFindsSuspendedNodesAtNewAddresses`.
