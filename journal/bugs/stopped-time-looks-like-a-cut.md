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

These options were argued, and none was built:

| Option | Why not |
|---|---|
| A lower floor, if all nodes report the leader's time | A report can predate the pause. And a floor below an earlier expiration is how a `TimeMark` recognizes a rollback |
| The leader continues its own time at once, above a floor | A voter that has missed the floor could lead within 3 s, with a clock that is ahead by the pause. That is a step without the wait, which hides writes |
| The same under a new step ID, whose samples confirm no staleness until the time has passed the floor | It keeps the nodes live, but not the reads. Exports, the holds of steps and `TimeMark` assume that a trusted time is above its step ID and its floor |
| A step to 3 s above the floor | It expires rows early for a fault of the wall clocks |
