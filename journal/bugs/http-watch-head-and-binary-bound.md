# Two legal requests broke HTTP watches

**Found by** an independent tester (a model).

**`HEAD /v1/watch` never ended,** and a proxy that reused the connection got no answer to its next request. Case: `head-of-watch-hangs-other-callers`.
net/http discards the body, so no write failed. The watch now ends after its header. **Test:** `TestHeadEndsAWatchAtItsFirstBatch`.

**A deletion up to the byte 0xff ended every text watch,** at each resume. Case: `deletion-up-to-ff-ends-text-watch`.
No text is above that bound, so it was encoded as it was. Such an `end` is now empty, and an interval with such a `start` has no line. **Test:** `TestDeletedIntervalWithBinaryBoundsIsText`.

**Cost.** None.
