# Silent HTTP watches made nginx disable every node

**Found by** an independent tester (a model). Case: `silent-http-watches-disable-nodes-in-nginx`.
While one range had no majority, its resumed watches got not even a status line. nginx counted each timeout against the node, and then refused all gets.

**Cause.** The HTTP keepalive repeats the last position, and a watch from a cursor or a timestamp sent its first only once replicas had accepted all its keys.

**Fix.** It sends its position after a second at the latest.

**Cost.** An error that takes longer than that is the last line, and not the status. **Test:** `TestWatchOfAnUnavailableRangeSendsItsPosition`.
