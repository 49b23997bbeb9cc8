# A copy of a single node runs alone under its old command line

**Fixed for file copies** by [seals](../seals.md) (05823d8e): `TestCopyOfASoleNodeWithoutJoinAddressesServesNothing`. A disk snapshot that keeps its seal [still runs alone](../../docs/disaster-recovery.md#a-copy-that-has-run-alone). The rest of this page describes the earlier state.

**Found by** an independent tester (a model), in the [independent check](../independent-check.md).

**How it shows.** A cluster of one node is copied, grows to three, and overwrites a key. All nodes stop, and the copy starts with its command line of that time, which has no `--join`.
It becomes ready, answers a strong read with the overwritten value, and acknowledges writes that the grown cluster never gets. That lasts until a later node reaches it.

**Cause: the node cannot know.** Compare this run with one in which the single node stops at the time of the copy, never grows, and restarts at the time of the restore.

| Input | In both runs |
|---|---|
| Data directory | The same bytes. Every record of the growth was written after the copy |
| Command line | The same. The `--join` that [growth requires](first-node-copy.md) was added after the copy |
| Clocks | The same downtime |
| Network | No message arrives, and the node has no address to ask |

So it behaves alike in both. A cluster of one must serve after a restart, and therefore the copy serves. A finite wait does not help, because the later nodes can stay down for longer.
Only a further input could separate the runs: an operator's confirmation of every restart of a single node, or a service outside the cluster. Either ends the unattended restart of a self-contained node.
[Markers on the machine](../old-disks.md#a-copy-that-has-run-alone) are restored with its image.

**What is fixed.** With `--join` the copy waits. Without it, the copy exits when a later node reaches it, the others resume with all their data, and its own writes [can be exported](../../docs/disaster-recovery.md#a-copy-that-has-run-alone).

**Test.** `TestKnownIssueCopyOfASoleNodeWithoutJoinAddressesServesOldValues`. `TestCopyOfASoleNodeWaitsForItsJoinAddresses` is the same restore with the flag.
