# Writes took a time of day that reads refuse

Found by an independent tester (a model). Case: `put-with-time-of-day-expiry-deletes-row`.

**How it showed.** The cluster time was an hour ahead of correct wall clocks. A put with an RFC 3339 `expires_at` in 30 minutes was acknowledged, and deleted its key.

**Cause.** Only reads checked the node's clock offset.

**Fix.** `WriteTimesOfDay.CheckTimes` checks `expires_at`, `min_timestamp`, `max_timestamp` and `read_timestamp` of every write, over HTTP and in the commands.
With a `request_id` the error is `unavailable`, because `timestamp_refused` would settle an earlier attempt that may have committed.
`if_timestamp` needs no check, since only an exact version satisfies it. `import` takes expiries only from exports, which have nanoseconds.

**Cost.** A command with such a time makes one more call. Writes without one are unaffected.

**Tests.** `TestWriteRefusesATimeOfDayWhileTheWallClockIsOff`, `TestWriteChecksATimeOfDayAgainstTheNodesReading`, `TestWriteCommandsRefuseATimeOfDayWhileTheWallClockIsOff`.

**What remains.** The repeat of a committed `request_id` gets that `unavailable` too, and not its first result (`TestKnownIssueWrongWallClockHidesTheResultOfARequestID`).
Sending the write with an unsatisfiable `max_timestamp` would return that result. It was rejected on paper: for a first attempt it records a refusal, so the retry through a healthy node would fail for 24 hours.
A fix needs a lookup of a request ID that records nothing, which is a new operation.
By reading, the state machine has such a lookup: an ID with a negative `IssuedAt` returns its record or counts as expired. That was not tried. The router would have to keep it out of its fences, and the commands would need a new gRPC field.
