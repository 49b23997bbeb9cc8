# Writes took a time of day that reads refuse

Found by an independent tester (a model). Case: `put-with-time-of-day-expiry-deletes-row`.

**How it showed.** The cluster time was an hour ahead of correct wall clocks. A put with an RFC 3339 `expires_at` in 30 minutes was acknowledged, and deleted its key.

**Cause.** Only reads checked the node's clock offset.

**Fix.** `WriteTimesOfDay.CheckTimes` checks `expires_at`, `min_timestamp`, `max_timestamp` and `read_timestamp` of every write, over HTTP and in the commands.
With a `request_id` the error is `unavailable`, because `timestamp_refused` would settle an earlier attempt that may have committed.
`if_timestamp` needs no check, since only an exact version satisfies it. `import` takes expiries only from exports, which have nanoseconds.

**Cost.** A command with such a time makes one more call. Writes without one are unaffected.

**Tests.** `TestWriteRefusesATimeOfDayWhileTheWallClockIsOff`, `TestWriteChecksATimeOfDayAgainstTheNodesReading`, `TestWriteCommandsRefuseATimeOfDayWhileTheWallClockIsOff`.
