# A node removed the boot markers of nodes in other containers (partly open)

**Found by** an independent tester (a model), as a lead from the code. A package test confirmed it; it was not run in containers.

**How it shows.** Containers share `/dev/shm`, as the manual advises, but have different data paths. After one has started, the others' crashes wait like reboots. No data is at risk.

**Cause.** A start removes each marker whose directory it does not see.

**Fix.** A running node keeps a shared lock on its marker, and a locked one is not removed.

**What remains.** The marker of a node that is down at that moment, or runs an earlier release, is still removed (`TestKnownIssueStartRemovesTheMarkerOfAnotherStoppedContainer`). One data path for all containers avoids that.

**Test.** `TestMarkerOfAnInvisibleDirectoryRemainsWhileItIsOpen`.
