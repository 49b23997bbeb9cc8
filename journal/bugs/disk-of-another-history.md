# A disk of another history took over a node

**Superseded** by [seals](../seals.md) (05823d8e), which removed kept old disks and their known-issue test. The rest of this page describes the earlier state.

**Found by** following three known issues to the moment at which their two histories meet.

| Two histories arise if | Why that cannot be prevented |
|---|---|
| Copies of all nodes start elsewhere while the originals are down, and the originals start later | Each half has the files, flags and messages of a move of all nodes, or of a restart. Both must proceed |
| Copies of two system voters start elsewhere, beside a third that had fallen behind before they were taken | The same: the third knows nothing that the copies lack |
| An override gives up the join of a node that is down, and that no running node knows | The running nodes have the same state as if it had never joined, and must then admit a replacement. They would have to skip an unknown number of IDs, each of which needs a record |

**How it showed.** In the system group's tests, a disk of the one history was started in the other. With a higher disk counter it passed as a move, got an epoch and voted, with logs whose terms and indexes meant other entries.
At the recorded address, one with a lower counter had the node written off.

**Cause.** A disk counter orders the states of one disk. It was compared between disks that had both run.

**Fix.**

- A data directory records the counter from which it has run at each of its last eight addresses. The system group has the address and the counter of a node's last heartbeat.
  A disk that made that write elsewhere, or that ended elsewhere before it, is *foreign*. So is one with another store ID.
- Members drop such a process's messages, without needing a leader. One that has passed its own disk check tells it to exit with status 7. One that has not only logs it, because it may be the foreign one.
- A node exits if a seed's later records have it at an address where its disk has not run since its own records. So `--join` across the halves no longer connects them.

**What failed.** At first the node only ignored such a seed, so that a foreign one could not stop the current nodes.
An independent tester (a model) then restored a copy from before its cluster had grown and its node had moved. The seeds' answers were the only evidence against it, so it ran alone:
223 strong reads were wrong, and 223 puts were lost. Copies of two nodes did the same. All of them now exit before they serve.

**Cost.** One small file, and about 50 bytes in probes and in the heartbeats of a node that is not live. A copy from before a node moved now exits at the new address too, where it used to join again by itself.
A foreign seed with later records stops the current nodes that start or are not live, with their data intact. They cannot tell which half is current.

**What remains.** The halves still run separately, and the ID is still assigned twice. Halves that have used the same addresses, in separate networks, are told apart only by their counters.

These were rejected on paper:

| Option | Why not |
|---|---|
| Skip node IDs at an override | The lost log can hold any number of joins, so a gap hides only the test's case. Each skipped ID is a record on every node. The stopped node exits either way, since its join is gone; its store ID already keeps it from an epoch, a vote and [a witness's answer](foreign-witness.md) |
| Draw node IDs at random | They index the records in every stored format and message |
| Let copies of all nodes start only once the former addresses answer | The machines of a move are usually gone. A silent one can also return after any timeout |
| Require a flag to move all nodes | An operator who starts the copies on purpose sets it, and the originals still start as after any restart. Only a party outside both halves could stop them |

Keeping an old disk lowers its node's counter. A member that has missed that, and a move soon after it, takes the disk for a foreign one until another leader brings it up to date
(`TestKnownIssueLaggingMemberIgnoresAKeptOldDiskThatHasMoved`). Trusting its node's later records instead was rejected on paper: a foreign half can supply them.
So was trusting the leader that a third member follows, which may lag enough to have joined a foreign half. A safe fix would store the former counter on the kept disk, in a new format of the data directory.

**Tests.** `disk_origin_test.go` in `internal/cluster/system`, `TestNodeOfASecondClusterOfCopiesExitsWithItsData`, `TestViewWithTheNodeAtAForeignAddressStopsTheNode`, `TestCopiesFromBeforeAMoveExitAtTheAnswerOfALaterNode`, and five mutations.
