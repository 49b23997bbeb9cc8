# A repeated `recover` missed moved nodes that had committed, and accepted them as lost

**Found by** an independent tester (a model), at 4eacda4d, first with power cuts. Case: `repeated-recover-misses-committed-moved-nodes`.

**How it showed.** Three nodes moved to new addresses. The node of `--host` crashed between storing the plan and committing it, and the other two committed and took writes.
Each repeat reported those two as silent. Naming them as lost succeeded, and lost an acknowledged put. From copies, it left two clusters that both took writes.

**Cause.** The [earlier fix](recover-misses-suspended-moved-nodes.md) relies on announcements, and a node accepts those only within its generation and cluster ID.
So the node that had not committed could not learn the new addresses.

**Fix.** Its stored plan has them, since every survivor stores the plan before any commits. A suspended node reports those addresses, and an announced one replaces its entry.

**Cost.** None outside `recover`.

**Test.** `TestUncommittedNodeNamesTheAddressesOfItsPlan`. The case passed three times in each of its two modes.
