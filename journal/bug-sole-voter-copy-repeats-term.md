# The copy of a former sole voter repeats a term, and exits (open)

**Found by** the simulation, seed 1100149493 at 44ef5fea: term 3 of the system group had two leaders.

**How it showed.** Node 1 was copied while it was the only voter of two nodes. Node 3 joined and led term 3, while node 2 was partly cut off. Node 1 was restored, node 2 restarted, and node 3 was cut off.
The copy led term 3 too, and sent a Raft message. With that check of the simulation removed, it exited within 0.1 ms of simulated time, as [an old copy of the only voter](bug-sole-voter-copies.md).

**Cause**, by reading. The report of its only witness has later node records, but neither the later term nor the later voters. `checkWitnessViews` compares those records only once the copy leads.
No loss or wrong answer was seen. Whether the witness can keep an entry of the repeated term was not examined.

**No fix was tried.** The copy could compare the records of its whole log before it campaigns, and wait for the members that its witness knows.
That changes every restart of a cluster of two nodes and of a recovered one, and needs tests on real processes.

**Test.** `TestKnownIssueSoleVoterCopyRepeatsATermBeforeItExits` shows the repeated term and the exit, with two nodes.
