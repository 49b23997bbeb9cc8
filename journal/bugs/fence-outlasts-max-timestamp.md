# A fence outlasts its write's `max_timestamp`

Found by an independent tester (a model). Case: `restore-fences-keys-for-a-minute`.

**Symptom.** After two of three nodes paused for 10 s during a restore, puts of the restored keys got `unavailable` for a minute, and the restore took that long too.

**Cause.** The restore's commits have a `max_timestamp` 8 s ahead and a long timeout. Their fences lasted until their expiration, although they could no longer commit.

**Fix.** `addFence` ends every fence at the lower of the two.

**Cost.** One more field in each write's lifetime.

**Test.** `TestFenceEndsAtTheMaxTimestamp`.

**Rejected.** Lowering the expiration itself would end the retries that can still learn the write's result.
