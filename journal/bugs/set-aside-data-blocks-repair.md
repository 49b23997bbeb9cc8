# Set-aside data kept a node from getting its replicas back

**Found by** an independent tester (a model). Case: `set-aside-data-blocks-repair`.

**Cause.** A copy rejoins beside its former store, so a disk that is over half used has no space for the replicas. The manual said to delete that store once the cluster is healthy, which then never happens, and `status` did not name it.

**Fix.** The manual gives the real condition, that no range is unavailable. `status` names the directory while the disk takes no replicas. The node still deletes nothing by itself, because the store of a restored snapshot can hold rows that exist nowhere else.

**Test.** `TestStatusNamesSetAsideDataWhileTheDiskTakesNoReplicas`.
