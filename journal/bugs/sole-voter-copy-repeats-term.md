# A sole voter's old disk led a term that already had a leader

**Fixed for file copies** by [seals](../seals.md) (05823d8e): `TestCopyWaitsBesideASecondNodeThatMissedGrowth`. The rest of this page describes the earlier state.

**Found by** the simulation, with seed 1100149493 at 44ef5fea: "term 3 of the system group has two leaders". The seed fails in the same way without the call that d3d9c74a added.
An independent tester (a model) later showed the trigger on real processes. At 0114cf0 the cluster did not become healthy, in 2 of 2 runs. With the fix, 0d5a0bca, the copy waited and all rows were kept, in 4 of 4.

**Cause.** The first node's disk was copied while it was the sole system voter, and the second a learner. A third node joined, and both were promoted, but the second received none of those entries: only its view had the third node.
The third led term 3. The first was restored, and knew only the second as a witness, whose log was no longer than its own. So it passed its disk check, and elected itself in term 3.
The [check of the witness's view version](sole-voter-copies.md) came only once it led. By then it had committed an entry alone, at an index that held another, and had sent it to the second node.

**Fix.**

- If a witness reports a later view than a sole voter's log can produce, the disk check waits until the voter's agent has that view, and so for every node in it. The voter then catches up from the later ones.
- A member whose log has a sole voter answers a heartbeat with its agent's view, if that is later than its own state.
- A sole voter that still lacks those records exits before it campaigns. That comparison uses an upper bound of its unapplied entries, so the exact one after the election remains.

**What failed.** The early exit alone was safe, but stopped a node that the later voters can repair, so the seed still failed.

**Cost.** Only a disk that is proven to be old waits longer or exits earlier. No message or format changes.

**Tests.** `TestSoleVoterCopyRepeatsNoTermBeforeItExits`, `TestSoleVoterWaitsForANodeInTheViewOfItsLaggingLearner`, `TestSoleVoterStopsIfItsWitnessHasLaterNodeRecords`, and three mutations.

## What remains

If no witness has saved a later view, only [the seeds or a later node's message](first-node-copy.md) expose the copy. The same tester showed two such cases on real processes at 0d5a0bca, and each once at 0114cf0.
In both, node 2 is killed while it is a system learner, node 1 is copied, and later nodes join. Node 1 stops, node 2 runs for 6 s beside node 3, and node 1 starts from the copy. `--join` names nodes 1 and 2.

- **The later nodes are down at that start** (3 of 3 runs). Nodes 1 and 2 acknowledge a put. When node 3 returns, both exit with status 7 as old copies, although node 2 was never restored, and `recover` finds no survivor of the range.
  [`export --max-staleness`](../../docs/disaster-recovery.md#a-copy-that-has-run-alone) through node 2 returns the put, but a plain `export` did not end in 6 s. The case passes on node 1's current disk, or if `--join` names node 3.
- **Node 3 runs, and node 4 is down** (2 of 2 runs). No put succeeds, but the copy exits with status 7 instead of catching up. The range, whose voters are nodes 1 and 2, was still unavailable 15 s after node 4's return.

**Cause.** Node 2 sends heartbeats only to the nodes in its view, and node 3 sends it no view unasked. So the copy passes its disk check.
In the first case it leads and promotes node 2, and node 3 is then an unknown sender to both. In the second, `checkUnknownSender` acts on node 3's message, although that node's view would name the later voters.

**Tests.** `TestKnownIssueCopyAndASecondNodeThatMissedGrowthCommitAndExit` and `TestKnownIssueCopyExitsBesideASecondNodeThatMissedGrowth`. They run only the system group, so the confirmed write is a history hold. `TestSecondNodeThatMissedGrowthCatchesUp` is their control.

**Tried, and not kept.** Each node that is no system member, or is one without a leader, sent its full view to every node in it once per heartbeat interval.
Neither known issue showed in its test, and the other tests of `internal/cluster/system` passed. On real processes, once each:

- In the second case, no node exited, and the range served again.
- In the first, with three nodes, the put was refused and node 2 kept running. The copy still exited when node 3 returned, and the range stayed unavailable. In the test, no other node holds the system group, so that takes `recover`, which was not run.

So the missing view is the cause. But this form sends a full view between nearly all pairs of nodes even in a healthy cluster, which is too much for hundreds of nodes. It was not run in the simulation.
A fix should send the view only to a node that lags. It would not help if node 2 has never run beside a later node.

**Not tested.** An unapplied membership change in the copy raises the upper bound, which can then hide a witness's later view.
