# A staleness could exceed its documented error

Found by reading; no run on processes has shown it.

**How it showed.** A writer's clock may lead by 500 ms, and a reader's lag by as much. Each could drift by a further 120 ms until its next sample, and a pause of 10 ms added to that.
A Go client's lag also added to that of the node from which it had the time, and an idle client accepted a correction of 500 ms on top.

**Fix.** `MeasureUncertainty` includes the drift and the wall clock's lead since the last sample. A writer delays its acknowledgement by the lead above 500 ms, and a reader advances its timestamp by the lag above 500 ms.
A node and its Go client have half of the reader's share each.

Lowering the limit of a sample to 380 ms would also do, but would refuse reads on nodes whose heartbeats take 760 ms to 1 s. It was not built.

**Cost.** One more reading of both clocks for each acknowledgement and each read with a staleness. Only a clock near its limits waits or advances, by up to 380 ms. The advance can make a read that much more recent.

**Tests.** `TestWriterAtTheLimitOfItsLeadAcknowledgesWithinItsShare`, `TestUncertaintyCoversTheDriftAndAShortPause`, `TestStalenessOnALaggingClockKeepsTheReadersShareOfTheError`.
