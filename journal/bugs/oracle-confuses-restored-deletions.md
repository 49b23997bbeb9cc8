# The simulation charged a restored deletion to a later, wider one

**Found by** `simulate -disaster restore -seed 11000000167` at commit 4eacda4d. The oracle was wrong, and the product is unchanged.

**How it showed.** "a write to key a commits at 1000000023276261447, not above its sender's acknowledged write at 1000000028280612708", while a node rebuilt its storage.

**Cause.** A cut-off leaseholder proposed the deletion of an interval that starts at `b`, at 23.3 s. Its copy kept that entry, and the restore committed it.
Deletions have no value that names their call, so the oracle took the last deletion of `b` that was not in the history.
That was one of a wider interval, from `a`, begun after 28 s.

**Fix.** A deletion from a restored log belongs only to a call with the same keys. That narrows the candidates, so it excuses nothing.

**Attempt that failed.** Telling deletions of a key from those of an interval did not suffice: both calls were intervals.

**Test.** `TestRestoredDeleteBelongsToTheCallWithItsKeys`.
