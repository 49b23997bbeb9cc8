# A few slow snapshot consumers stopped every busy watch of the node

**Found by** an independent tester (a model), in the fix of [watches-exceed-memory](watches-exceed-memory.md). Case: `slow-snapshots-stall-other-watches`.
Beside 16 consumers that read a snapshot at 100 kB/s, a fast watch of other keys got 2 or 3 of 30 changes in 30 s.

**Cause.** Each snapshot held a page of about 7 MB until its consumer had taken all of it. The pool had one queue, so each batch above 64 KiB waited behind whole pages.

**Fix.** Pages take at most half of the pool, and queue for that half first. A snapshot whose page is refused continues with one that needs no reservation, and then doubles its length. It waits only for a single large row.
A refusal counts as a waiter, so paused consumers are still disconnected. The longest delay in the case is now 0.2 s.

**Cost.** While that half is full, snapshots send pages of about 32 kB, and discard every other read.

**Remaining limit.** Slow consumers of changes still share one queue with fast ones. A batch has about 64 KiB of changes, so filling the pool takes hundreds of them, or values near 1 MiB. A snapshot of rows above 32 kB can wait for a slow one's page.

**Tests.** `TestSlowSnapshotsDelayNoOtherWatch`, `TestChangesDoNotWaitBehindSnapshotPages`, `TestRefusedPagesDisconnectAStalledConsumer`.
