# A resumed leaseholder refused a valid timestamp

**Found by** an independent tester (a model). Case: `resumed-leaseholder-refuses-valid-commit`.

**Symptom.** After a suspension of over 500 ms, a commit whose `read_timestamp` came from a strong read got the final `timestamp_refused`, which its `request_id` recorded.
The simulation showed the same for a put with `min_timestamp`, which takes the same path as a delete, an increment and a deletion of an interval.

**Cause.** The leaseholder compared the timestamp with a clock that lacked the suspension. Only reads retried that refusal, and only if the sender's own clock had reached the timestamp.

**Fix.** The refusal is final only if the leaseholder's clock is trusted, has not passed its expiration, and is behind by more than the clock bound plus its possible lag.
Otherwise the answer is `unavailable`, which every sender retries and nothing records. A node that misses a step of the cluster time has passed its expiration.

A retry in the sender was not chosen: the leaseholder itself records the refusal of a `min_timestamp`, and the sender can be the resumed node.

**Cost.** While a leaseholder's clock is untrusted, a timestamp that really is in the future is refused only after the next prompt heartbeat, or gets `unavailable` at the timeout.

**What remains.** After a pause that neither clock shows, the refusal is still final until a peer's message arrives.

**Test.** `TestResumedLeaseholderRefusesNoValidTimestamp`.
