# A restore of all nodes from copies of different times

**Superseded** by [seals](../seals.md) (05823d8e): copies now wait for `recover`, which rebuilds the directory. Copies from different times [can still all lack a range](../../docs/disaster-recovery.md#restore-from-copies). The rest of this page describes the earlier state.

**Found by** an independent tester (a model), and by a script that copied one stopped node at a time, with splits in between.

| How it showed | Cause | State |
|---|---|---|
| Two ranges got one ID, and both stayed unavailable | The latest copy was not a system voter's, so the system log lacked its block of IDs | Fixed |
| A range waited for good for the end of an epoch | That node's records were later than the log, so it ignored updates. Or its lease named an epoch that the log had not reached | Fixed |
| `status` counted no fault meanwhile | No replica reports a range that is unlisted, or that no node holds | Fixed: it counts at least one as under-replicated, and a gap of over 3 s as unavailable. `unlisted_range_test.go`. Until commit 05823d8e, it also counted each listed range that no voter holds |
| Keys were unavailable | The latest copy's directory had splits that no replica had | Left open then |
| Rows that were older than all copies were deleted | The latest copy had one half of a split, and had handed on the other. Its snapshot replaced the unsplit replicas | Fixed: the rows stay, and are unavailable until `recover` |
| A range that had moved was deleted | The directory showed the move, and the copies of its new nodes did not. Or the left half's removal notice destroyed an unsplit replica | Fixed likewise |
| The last copy of a range was set aside | Its old disk was written off because the range had left it, or because the other voters were live, on older disks | Fixed: that disk keeps its ID |
| At new addresses, all but the latest copy exited with status 7 | Their current disks [may still exist](sole-voter-copies.md). They keep their data | Intended |

**Fix.** A restarted member that leads without having followed another skips a million range IDs and 20,000 versions of the node records, if some node is no voter.
It cannot wait for evidence, because the later node may start after the IDs have been handed out. A request to end a later epoch than a node's now ends its current one, and is repeated until it is reached, at about 10 s per epoch.

A replica drops rows only once other nodes have reported later replicas of all of them. Only a removal notice destroys it; the directory makes it ask for one.
The notice names the end of its sender's span. For the keys beyond that end, or beyond a snapshot's, the replica asks the sender, and then 32 nodes per attempt.
At first only a snapshot waited, and only if the left half had lost a majority's entries. That missed a right half whose own nodes were restored.
With `recover` run afterwards, the tester's case has 1,000 of 1,000 rows in 3 of 3 runs, where one run without this had 930.

For `status`, the system leader scans the directory after each change of the node records, and asks one voter per range whether it holds it; the next is asked if not.
The questions travel with the heartbeats, at most 512 range IDs each. Comparing replica counts was rejected on paper: a retained replica hides a missing one.

**Cost.** One more command. A removal that is learned from the directory or follows a missed split takes another round trip.
While no replica of a right half answers, the unsplit replica stays behind, and its node takes no range that overlaps it. More old disks are kept. Range IDs jump after a restart of all nodes.

**What remains.** No fix can keep every row. If all replicas of a range move between the copies, from nodes that are copied late to nodes that were copied early, no copy has it.
The unavailable ranges have had all three disks go back, which the guarantees count as their loss; they do not repair themselves. For the deleted rows, these were rejected on paper:

| Option | Why not |
|---|---|
| Refuse a snapshot that shortens an old replica until the other half offers one | A half that has since moved away never does, so two old disks beside current ones would no longer catch up |
| Refuse it until the directory lists the other half | The directory can be as late as the snapshot |

`recover` takes each key from its latest copy, and rebuilds the directory. No range runs while a system voter stays down, so the manual has the operator use that.
It kept 1,000 of 1,000 rows in the tester's case. Run after the nodes had served, it made 400 of 400 readable again with 4, 5 and 7 nodes. One run each.

**Tests.** `restart_gap_test.go` in `internal/cluster/system`, `TestOldDisksDropSplitOffRowsOnlyIfAnotherNodeHasThem`, `last_copy_test.go` and `missing_range_status_test.go` in the simulation, seven mutations, and `TestKnownIssueStaggeredRestoreKeepsSplitsThatNoReplicaHas`.
