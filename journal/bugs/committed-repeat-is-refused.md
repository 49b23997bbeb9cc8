# The repeat of a committed commit is refused

Found by an independent tester (a model). Cases: `commit-repeat-refused-after-it-committed`, `committed-repeat-is-invalid-after-splits`.

**Symptom.** The repeat of a committed `request_id` got `timestamp_refused` for a future `min_timestamp` or `read_timestamp`, or `invalid_argument` once its keys were in over 128 ranges. A refused ID could also commit later.

**Cause.** These refusals ended the call before the home range had looked up the ID.

**Fix.** With a request ID, `MustRecordRefusal` selects them, and one more attempt in the home range returns the first result or records the refusal. The record is that of a timestamp bound, so no format changes.

**Cost.** Such a refusal takes a round of replication. An ID that was refused for its number of ranges gets `timestamp_refused` if it is used again for a smaller commit.

**Tests.** `TestEachKindOfWriteFollowsTheRules` and `TestRequestIDPrecedesTheLimitOfRanges`.
