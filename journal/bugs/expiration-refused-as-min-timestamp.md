# A write's expiration was refused as the next write's `min_timestamp`

Found by independent testers (models). Cases: `write-does-not-wait-beyond-one-minute` and `expiration-as-min-timestamp-is-refused`.

**How it showed.** A write got the final `timestamp_refused` for a `min_timestamp` 62 s ahead, with a timeout of 2 min.
So did a write whose `min_timestamp` was an expiration from a downtime of the system voters, which then rebooted with slow clocks.

**Cause.** The wait was limited to the lifetime of a nonce, although no attempt had been sent. And a gateway's clock counts up to 10 s of a downtime that the cluster time need not count.

**Fix.** The limit is the deadline. After a step it counts from the latest time that a gateway can have assumed. Such a write waits, and gets `unavailable` without being sent, so its `request_id` stays usable.

**Cost.** For 10 s after such a step, a write with a slightly wrong `min_timestamp` fails at its deadline instead of at once.

**Tests.** `TestWriteWaitsForAMinTimestampAnywhereWithinItsTimeout`, `TestExpirationFromADowntimeIsARetryableMinTimestamp`.
