# A few slow snapshot consumers stopped every busy watch of the node

**Found by** an independent tester (a model), in the fix of [watches-exceed-memory](watches-exceed-memory.md). Case: `slow-snapshots-stall-other-watches`.
Beside 16 consumers that read a snapshot at 100 kB/s, a fast watch of other keys got 2 or 3 of 30 changes in 30 s.

**Cause.** Each snapshot held a page of about 7 MB until its consumer had taken all of it. The pool had one queue, so each batch above 64 KiB waited behind whole pages.

**Fix.** Pages take at most half of the pool, and queue for that half first. A snapshot whose page is refused continues with one that needs no reservation, and then doubles its length. It waits only for a single large row.
A refusal counts as a waiter, so paused consumers are still disconnected. The longest delay in the case is now 0.2 s.

**Cost.** While that half is full, snapshots send pages of about 32 kB, and discard every other read.

**Slow consumers of changes** still shared one queue with fast ones. In virtual time, 10 batches waited 320 s behind 32 consumers that took 10 s for each of theirs. A stream that has held a batch for a second now uses the half of the snapshots. That halves the memory of slow consumers.

**The first attempt failed** on real processes, as an independent tester (a model) found. Case: `slow-watches-delay-fast-watch`. It took a stream for fast again after one short hold.
But a slow consumer drains its socket buffers while it waits, so its next batch fits there at once. Beside 50 consumers of 200 kB/s, a fast one had 68 of 200 changes after 85 s.

A short hold now starts a probe: the stream sends as a fast one, and keeps its part of the snapshots' half until it holds a batch for a second, has sent 16, or is idle.
So a slow consumer fills its buffers within its turn, and few probes run at a time. In the case, the fast consumer is up to 9 s late in the first 15 s, and then about 0.5 s.
The slow ones receive 13 to 14 MB each, instead of 14. A consumer that was slow for 20 s was up to 31 s late, and then caught up.
On a node without a replica, probes still delayed the fast consumer by up to 6 s, because each charged its subscription's window of 8 MiB to the whole pool. That window now uses the half too.
Never clearing the flag also passes the case, but penalizes a consumer for good.

**Remaining limit.** A slow consumer's first large batch can delay the others. A consumer that was slow waits for one turn among the slow ones. One that takes just under a second for each batch counts as fast. A snapshot of rows above 32 kB can wait for a slow consumer.

**Tests.** `TestSlowSnapshotsDelayNoOtherWatch`, `TestFastConsumerDoesNotWaitBehindSlowOnes`, `TestSocketBuffersMakeNoSlowConsumerFast`, `TestProbeReleasesTheMemoryOfSnapshots`, `TestWindowOfAProbeTakesNoMemoryOfFastStreams`, `TestChangesDoNotWaitBehindSnapshotPages`, `TestRefusedPagesDisconnectAStalledConsumer`.

## Many consumers become slow together

Case: `fast-watch-beside-slow-ones`. At `--memory 128MiB`, beside 50 consumers of 200 kB/s, a fast one was up to 15 s late with values of 400 kB, and 34 s with values of 1 MB.

**Cause.** Each slow consumer counted as fast until it had held one batch, and the pool has room for only a few of those at a time.

**Fix.** A stream is unverified until it has sent 16 large batches without being slow.

- A batch of an unverified HTTP stream whose socket has over 64 KiB unsent is charged like a slow one. If it is refused, the stream waits for the socket without memory, and is slow after a second. The delay in the case is now 0.5 s with both sizes.
- That signal is missing for gRPC, and if the first batch exceeds the socket's buffer. So slow and unverified streams together get three quarters of the pool.
  In the case `fast-watch-before-slow-ones`, with the segment size of Ethernet, a fast consumer that had run for 15 s was 0.5 s late instead of 8.5 s.

**Cost.** Beside a full half of slow streams, unverified ones share a quarter of the pool instead of a half. Their first round can take a third longer. A new consumer that pauses for a second can count as slow although its socket had room.

**Rejected.** Waiting for the socket after every batch: a subscription to another node would meanwhile fill its window without a reservation.

**Tests.** `TestConsumersWithABacklogDelayNoNewFastOne`, `TestFirstBatchesOfSlowConsumersDelayNoVerifiedOne`.

**Open.** An unverified fast consumer still waits for the first blocked batch of slow ones without a backlog: 4.4 s instead of 15 s in the second case with `SLOW_DELAY_S=0`. In virtual time it is 40 s. Until then they all look alike (`TestKnownIssueFirstBatchesOfSlowConsumersDelayAFastOne`).
Verified consumers that become slow together also still delay the others. Both would take batches that are read as they are sent.
