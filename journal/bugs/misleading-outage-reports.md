# Two misleading reports during an outage

**Found by** an independent tester (a model).

**An error named a timeout that had not passed.** A gateway whose node has lost its liveness ends its calls after 750 ms, and reported that as the caller's timeout.
The errors of reads, writes and commits now say that the node is cut off. Test: `TestGatewayWithoutLivenessDoesNotWaitForTheDeadline`.

**`top` showed over 100 writes a second for a key that took none.** It sampled attempts, which routers repeat during an outage.
A write now counts when it is answered with success, `condition_failed` or `overloaded`. That costs a copy of the key for each sampled write.
Late samples are drawn again at the current weight, or a backlog of them would raise the weight without bound. Test: `TestTopOmitsTheWriteAttemptsOfAnOutage`.
