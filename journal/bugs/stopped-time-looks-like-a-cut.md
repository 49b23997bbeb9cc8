# Gateways took a stopped cluster time for a partition

**Found by** the [audit](../../audit/README.md), in its faults `step all clocks` and `step most clocks and fail the system leader`. Reads that began up to 4 s after a forward step failed well before their timeout, often as "cut off from a majority of the system group".

**Cause.** The system leader answers no heartbeat for 3 s before a [step](../cluster-time-steps.md). So each node's liveness lapsed for about a second, and its gateway cut the timeout of every waiting request to 750 ms.

**Fix.** The leader tells a node that it holds its heartbeat, and the node then counts as connected for 3 s. The reply has no outcome, so earlier releases ignore it.

**Cost.** One more reply per heartbeat while the time is stopped. A node that is cut off during that wait refuses requests early only 3 s after the last such reply.

**Test.** `TestNodesStayConnectedWhileTheClusterTimeIsStopped`.

## What remains

A 3 s read still waits until 6 s after the step, so those of the first second reach the default timeout. Nodes are still briefly not live.
In 14 further faults of the audit, `step all clocks` had no late write or strong read. If the system leader fails too, its ranges take writes after about 5.1 s:
its successor waits 3 s for the missing voter's clock, and ends no epoch for 1.1 s after the step.

Two prototypes changed the leader's step. In the simulation, a step of 2 s refuses 3 s reads for 5.4 to 6.0 s. Both made `TestKnownIssueForwardClockStepRefusesRecentReads` miss its bug, and both were dropped:

| Prototype | Refused for | What broke |
|---|---|---|
| The floor is 500 ms above the leader's stop, if every node has since reported the leader's time | 3.5 s | In 5 of 5 seeds, a `TimeMark` from before the step showed a rollback, on which cursors and Go clients fail |
| The step includes the jump of most wall clocks, up to 3 s | 3.4 to 3.8 s | A brief jump left the cluster time 2.4 s ahead after a minute, and refused earlier RFC 3339 times: `TestBriefStepOfAllClocksLeavesNoTrace` and `TestWrongClocksThatDoNotMoveTheClusterTimeAreNoCorrection` failed |

The first could work with a second floor, only for a staleness, in heartbeats, pongs and the saved clock. Each report would also have to echo a reply from after the stop, to prove that it follows the pause.
That was not built. It would not help while any node is down, as when the system leader fails too.

The options, as argued before:

| Option | Why not |
|---|---|
| A lower floor, if all nodes report the leader's time | A report can predate the pause. And a floor below an earlier expiration is how a `TimeMark` recognizes a rollback |
| The leader continues its own time at once, above a floor | A voter that has missed the floor could lead within 3 s, with a clock that is ahead by the pause. That is a step without the wait, which hides writes |
| The same under a new step ID, whose samples confirm no staleness until the time has passed the floor | It keeps the nodes live, but not the reads. Exports, the holds of steps and `TimeMark` assume that a trusted time is above its step ID and its floor |
| A step to 3 s above the floor | It expires rows early for a fault of the wall clocks |
