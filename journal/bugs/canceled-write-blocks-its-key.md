# A canceled write blocked its key

**Found in** a review of the [fences](../write-fences.md). If the leaseholder's reply to a canceled write was lost, the key's next writes through that client or gateway waited for the write's expiration, or got `unavailable`.

**Cause.** Only that reply, or a repeat of the request ID, settled the fence.

**Fix.** A write that finds an unexpired fence revokes the earlier write, as was done for a failed deletion of an interval: it sends a retry of its nonce that cannot commit.
The range returns the first result, or records the refusal. Both are decided in the log, so the order needs no clock. Without a recorded result, the fence stays.

**Cost.** One small log entry for each canceled write whose key is written again before its reply arrives.

**Tests.** `TestNextWriteRevokesACanceledWrite`, `TestRevocationFindsTheCommitOfACanceledWrite` and `TestRefusedRevocationKeepsItsFence`.

## Commits

Case: `canceled-commit-blocks-its-keys-after-a-failover`. When a leaseholder died with the attempts of canceled commits, 32 of their keys' next puts failed after 20 s.

**Cause.** Only the range of a commit's lowest key records its result, and the fences of the other keys did not have that key.

**Fix.** The fences of a commit are settled together with that of its lowest key, and a write that finds any of them revokes the commit there.
The revocation waits for the lock of a prepared part, and a later part finds the refusal. A result under a `request_id` likewise settles all keys. No message changes.
In three runs, and one with nodes of 27f54bb7, no put failed, took 2 s or was overwritten.

**Tests.** `TestNextWriteRevokesACanceledCommitAtItsLowestKey`, `TestResultOfARequestIDSettlesAllKeysOfItsCommit`, and on real stores `TestRevocationAtTheLowestKeyReturnsTheOutcomeOfACommit`.
The earlier tests of a commit's fences run with refused and with admitted revocations.

**A slow upload.** A review suspected that a node of 27f54bb7, by refusing the query of a canceled commit, leaves its fences for most of a minute. The router repeats that query, and no such case was found.
With an upload of 18 s, the next put took up to 27 s, with and without this fix. It probably waits behind the parts that the client has already queued on its connection. Case: `canceled-slow-commit-blocks-its-keys`.

## Python (open)

**Found by** an independent tester (a model). Case: `canceled-python-put-blocks-its-key`. The leaseholder was paused, and puts with the caller's `request_id` and a timeout of 30 s were canceled. After the failover, 10 of 10 HTTP puts of those keys through that gateway got `unavailable`.

**Cause.** The gateway used to finish such a write. Since it [stops it](canceled-python-write-starts-later.md#after-a-failover), the write leaves a fence, as in the first row below.

**Rejected without a trial.** Without `canceled_ids`, the write could again overwrite a later one. If the client canceled the request ID, as it does its own, the caller's repeat would get the refusal.

## What remains

`TestKnownIssueCanceledWriteBlocksItsKey` shows the first row.

| Write | Why it is not revoked |
|---|---|
| With a `request_id` | The refusal would be recorded under that ID for a day. On a gateway the next write can be another caller's, and the first caller's repeat would then fail. The caller can settle the fence by repeating the ID |
| With `SkipRequestID` | The replicas record nothing by which to recognize a delayed attempt |

**Rejected without a trial.**

- Finishing the canceled write would settle it, but could overwrite another client's later write.
- A refusal under a nonce derived from the request ID and the expiration would spare the caller's repeat. But every future leaseholder would have to look for it, and nodes that already run cluster version 8 do not. One of them would commit the delayed attempt over the next write.
- A short expiration for each attempt would only shorten the wait, and would make writes expire in the queue of a slow disk.
