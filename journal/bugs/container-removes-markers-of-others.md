# A node removed the boot markers of nodes in other containers

**Found by** an independent tester (a model), as a lead from the code. A package test confirmed it; it was not run in containers.

**How it shows.** Containers share `/dev/shm`, as the manual advises, but have different data paths. After one has started, the others' crashes wait like reboots. No data is at risk.

**Cause.** A start removes each marker whose directory it does not see.

**Fix.** A start removes markers only once there are over 1,000, and never that of a running node, which keeps a shared lock on it. The lock alone, which was the first fix, left out stopped nodes.
The number of a mount namespace or of an overlay device was rejected as proof of a deletion, because the kernel reuses both after a container has stopped.

**Cost.** Deleted data directories keep up to 4 MB of `/dev/shm` until a reboot. A node of an earlier release still removes the markers of stopped containers.

**Tests.** `TestMarkerOfAnInvisibleDirectoryRemainsWhileItIsOpen` and `TestStartKeepsTheMarkerOfAnotherStoppedContainer`.
