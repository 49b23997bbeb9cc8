# A slow node refused part of a lone batch

**Found by** `TestClientLimits`, under the race detector on a busy machine. A batch of 15 writes of 1 MB to an idle node got `overloaded` for its last writes.

**Cause.** The writes of a batch reach the store one by one. On a slow node that took over a second, and the first writes' latency grew beyond 400 ms meanwhile.
Admission took this for an overload, and lowered its limit to 2 MiB. Even after a batch that was admitted whole, that limit stayed for 2 s and met the next.

**Fix.** A growing latency lowers the limit only if more than the largest request has been admitted since the queue was last empty, or if the limit on memory has refused a request.

**Cost.** A real overload is limited only after about 21 MiB, or at the limit on memory. A node that is very slow therefore queues for longer before it first refuses. The write path gains one atomic store whenever its queue empties.

**Test.** `TestSlowNodeAdmitsOneBatchAtATimeButLimitsALongerLoad`; without the fix, 8 of 16 writes are admitted.
With six processes on two cores, the case of `TestClientLimits` failed twice in at most 12 runs before, and in none of 30 after.

A batch that exceeds the limits on memory now [waits in the client](bug-bulk-writers-refused.md).
