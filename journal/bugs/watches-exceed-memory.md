# Watches exceed --memory, and paused ones get writes refused

**Found by** an independent tester (a model). Cases: `watch-fan-out-exceeds-memory` and `paused-watch-snapshots-block-writes`.
500 watches of values of 1 MiB took a node of 256 MiB to 1,335 MiB. Beside 58 paused snapshots, puts of 1 MB got `overloaded` without end, and a shutdown took its whole timeout.

**Cause.** Each watch and subscription encoded its own copy of a batch without a reservation, and grpc-go queued it. A snapshot kept its page's reservation, in the class of writes, while its consumer paused.

**Fix.** Batches and pages above 64 KiB are reserved in a pool of their own, an eighth of `--memory`, until they are written. A watch that lacks the memory discards its batch, waits in order, and reads it again.
While one waits, a consumer that holds memory and takes nothing for 2 s is disconnected. For gRPC that is a reset of its stream, because trailers would queue behind the message.
A subscription whose batch has waited a second is also charged its flow control window. The first case now peaks at 195 MiB.

**Cost.** A source reads its next batch only after the last is sent. Under contention a batch is read twice, and paused consumers delay other large batches by 2 s for each poolful.

**Not tried.** The pool of requests: a paused consumer would still refuse other callers' reads.

**Tests.** `TestPausedWatchConsumers`, `TestShutdownDoesNotWaitForAPausedWatch`, `TestWatchesOfAGatewayWithoutAReplicaTakeTurns`, `TestStreamPoolDisconnectsOnlyAStalledConsumerWhileAnotherWaits`. The model test of sessions discards batches at random.
