# A canceled write blocked its key

**Found in** a review of the [fences](../write-fences.md). If the leaseholder's reply to a canceled write was lost, the key's next writes through that client or gateway waited for the write's expiration, or got `unavailable`.

**Cause.** Only that reply, or a repeat of the request ID, settled the fence.

**Fix.** A write that finds an unexpired fence revokes the earlier write, as was done for a failed deletion of an interval: it sends a retry of its nonce that cannot commit.
The range returns the first result, or records the refusal. Both are decided in the log, so the order needs no clock. Without a recorded result, the fence stays.

**Cost.** One small log entry for each canceled write whose key is written again before its reply arrives.

**Tests.** `TestNextWriteRevokesACanceledWrite`, `TestRevocationFindsTheCommitOfACanceledWrite` and `TestRefusedRevocationKeepsItsFence`.

## What remains

`TestKnownIssueCanceledWriteBlocksItsKey` shows the first row.

| Write | Why it is not revoked |
|---|---|
| With a `request_id` | The refusal would be recorded under that ID for a day. On a gateway the next write can be another caller's, and the first caller's repeat would then fail. The caller can settle the fence by repeating the ID |
| With `SkipRequestID` | The replicas record nothing by which to recognize a delayed attempt |
| A commit | Not tried. Only the range of its lowest key records the nonce, and the fences of the other keys do not have that key |
