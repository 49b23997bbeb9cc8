# A sole voter's old disk led a term that already had a leader

**Found by** the simulation, with seed 1100149493 at 44ef5fea: "term 3 of the system group has two leaders". The seed fails in the same way without the call that d3d9c74a added.

**Cause.** The first node's disk was copied while it was the sole system voter, and the second a learner. A third node joined, and both were promoted, but the second received none of those entries: only its view had the third node.
The third led term 3. The first was restored, and knew only the second as a witness, whose log was no longer than its own. So it passed its disk check, and elected itself in term 3.
The [check of the witness's view version](bug-sole-voter-copies.md) came only once it led. By then it had committed an entry alone, at an index that held another, and had sent it to the second node.

**Fix.**

- If a witness reports a later view than a sole voter's log can produce, the disk check waits until the voter's agent has that view, and so for every node in it. The voter then catches up from the later ones.
- A member whose log has a sole voter answers a heartbeat with its agent's view, if that is later than its own state.
- A sole voter that still lacks those records exits before it campaigns. That comparison uses an upper bound of its unapplied entries, so the exact one after the election remains.

**What failed.** The early exit alone was safe, but stopped a node that the later voters can repair, so the seed still failed.

**Cost.** Only a disk that is proven to be old waits longer or exits earlier. No message or format changes.

**Limits, not tested.** If no witness has saved a later view, only [the seeds or a later node's message](bug-first-node-copy.md) expose the copy, as before.
An unapplied membership change in the copy raises the upper bound, which can then hide a witness's later view.

**Tests.** `TestSoleVoterCopyRepeatsNoTermBeforeItExits`, `TestSoleVoterWaitsForANodeInTheViewOfItsLaggingLearner`, `TestSoleVoterStopsIfItsWitnessHasLaterNodeRecords`, and three mutations. The bug has not been reproduced on real processes.
