# A few slow snapshot consumers stopped every busy watch of the node

**Found by** an independent tester (a model), in the fix of [watches-exceed-memory](watches-exceed-memory.md). Case: `slow-snapshots-stall-other-watches`.
Beside 16 consumers that read a snapshot at 100 kB/s, a fast watch of other keys got 2 or 3 of 30 changes in 30 s.

**Cause.** Each snapshot held a page of about 7 MB until its consumer had taken all of it. The pool had one queue, so each batch above 64 KiB waited behind whole pages.

**Fix.** Pages take at most half of the pool, and queue for that half first. A snapshot whose page is refused continues with one that needs no reservation, and then doubles its length. It waits only for a single large row.
A refusal counts as a waiter, so paused consumers are still disconnected. The longest delay in the case is now 0.2 s.

**Cost.** While that half is full, snapshots send pages of about 32 kB, and discard every other read.

**Slow consumers of changes** still shared one queue with fast ones. In virtual time, 10 batches waited 320 s behind 32 consumers that took 10 s for each of theirs. It was not run on real processes.
A stream that has held its last batch for a second now uses the half of the snapshots, until it releases one sooner. That halves the memory of slow consumers.

**Remaining limit.** A slow consumer's first large batch can delay the others. A snapshot of rows above 32 kB can wait for a slow consumer.

**Tests.** `TestSlowSnapshotsDelayNoOtherWatch`, `TestFastConsumerDoesNotWaitBehindSlowOnes`, `TestChangesDoNotWaitBehindSnapshotPages`, `TestRefusedPagesDisconnectAStalledConsumer`.
