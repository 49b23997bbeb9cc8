# `decommission ID` removed the region in `TIDEMARK_REGION`

**Found by** an independent tester (a model), at 27f54bb7. Cases: `decommission-removes-region-of-environment`, `decommission-revokes-wrong-node-after-power-loss`.
With that variable, which every Kubernetes pod has, `decommission 3` removed the nodes 1 and 4. After a power loss it exited with 3, but had written off a node that was still booting.

**Causes.** cobra checks the arguments before the environment is applied, so the ID passed, and the variable then set `--region`, which took precedence.
And a region was one request per node. The first was accepted, and could end in a write-off, before the last was refused.

**Fix.** A flag that selects what a command removes has no variable (`markCommandLineOnly`). Each request of a region names all its nodes, and the leader, or a member that waits without one, refuses it unless the cluster can do without all of them.
The command cancels only requests that were accepted, so a refusal no longer ends a drain either.

**Cost.** None on the data path. A node of the previous release ignores the new field, and checks one node at a time.
A region with one live and one down node is now always refused, where the order of the requests used to decide.

**Tests.** `TestDecommissionIgnoresTheRegionOfTheEnvironment`, `TestEveryFlagHasAVariableUnlessItSelectsWhatIsRemoved`, `TestRefusedGroupChangesNoNode`, `TestRefusedGroupEndsNoWait`.
