# A staleness could exceed its documented error

Found by reading; no run on processes has shown it.

**How it showed.** A writer's clock may lead by 500 ms, and a reader's lag by as much. Each could drift by a further 120 ms until its next sample, and a pause of 10 ms added to that.
A Go client's lag also added to that of the node from which it had the time, and an idle client accepted a correction of 500 ms on top.

**Fix.** `MeasureUncertainty` includes the drift and the wall clock's lead since the last sample. A writer delays its acknowledgement by the lead above 500 ms, and a reader advances its timestamp by the lag above 500 ms and 4% of the staleness.
A node that may lag by over 500 ms gives no other process its time, and that process adds 500 ms to its own lag. A gateway refuses a read rather than advance it by over 150 ms.

A first version had such a node advance the time that it gave to Go clients. A clock that may lag can also lead: beside one delayed node, the audit found 173 reads that were up to 0.7 s too recent.

Lowering the limit of a sample to 380 ms would also do, but would refuse reads on nodes whose heartbeats take 760 ms to 1 s. It was not built.

**Cost.** One more reading of both clocks for each acknowledgement and each read with a staleness. Only a node's clock near its limits waits or advances. If the heartbeats of all nodes take over about 760 ms, Go clients' reads with a staleness can be refused.

**Tests.** `TestWriterAtTheLimitOfItsLeadAcknowledgesWithinItsShare`, `TestUncertaintyCoversTheDriftAndAShortPause`, `TestStalenessOnALaggingClockKeepsTheReadersShareOfTheError`.
