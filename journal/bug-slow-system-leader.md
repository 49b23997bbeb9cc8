# A slow system leader kept leading

The audit suspected it ([50](independent-check.md)). The simulation confirmed it for a saturated link: at 6.7 KB/s, all six nodes lost their liveness for the rest of the fault, and about 950 of 1,101 writes were late.
A delay alone did not: from 700 ms on it causes an election, and up to 400 ms no write was late.

**Cause.** Messages kept arriving, so no voter campaigned, but the answers to heartbeats were older than their validity. The node knew that it was degraded, and only its store acted on that.

**Fix.** A degraded leader hands over to a healthy voter. An ordinary transfer worked at 10 KB/s, but not at 6.7: it needs a successor that has caught up.
So the successor need not have, and the request to campaign follows the last entries without waiting for their acknowledgement. The receiver ignores it unless it has those entries, and is not behind a witness.

**Cost.** One election per degradation of the leader. **Test:** `TestSaturatedSystemLeaderHandsOver`.

On real processes, six single delays of 1 s on the leader gave the audit 67 violations before (65 in one run) and 14 after. In 13 consecutive delays it had none through other nodes before, and 238 after.
The fault now follows the leadership from node to node. In the worst case, the verdict took about 4 s, probably because the previous node was [still on probation](bug-probation-blocks-verdict.md).

**Still open.** The request waits in the same queue. At 5 KB/s, the other nodes lack their liveness for about a second, and at 2.5 KB/s for 2.5 to 5 s (`TestKnownIssueSaturatedSystemLeaderDelaysWrites`).
The simulation has one queue for all of a node's connections, which is worse than TCP's sharing.
