# One caller could take every hold (partly open)

**Found by** an independent tester (a model). With 1,000 holds of one reader, every backup and export was refused.

**Cause.** All callers shared one limit.

**Fix.** From cluster version 8 on, an account with fewer than 100 holds may exceed it. An account is a reader or writer, or else one label, which also separates the commands of a cluster without TLS.
The last 500 of the 2,000 holds are for administrators. A lower limit per caller was rejected, because it would refuse programs that work today.

**Cost.** The system group's state can have twice as many holds.

**What remains.** A hold has no interval, so it stops the collection of every team's keys (`TestKnownIssueHoldOfAReaderCoversTheKeysOfAllTeams`).
Limiting it to its caller's prefixes was examined in the code, and not implemented:

- A hold is complete if it is at or above one replicated bound, which the lowest hold stops. A bound that passes a team's hold would refuse that team's next hold of the same timestamp, which succeeds today. So the bound, each heartbeat's permitted threshold and the view's hold would all need intervals, as would merges of ranges, snapshots and `recover`.
- An identity's prefixes can be widened, or its token replaced, while its hold lasts. The hold would then protect less than its caller can read, without becoming partial.
- A range can have the keys of several teams, and has one collection threshold.

**Tests.** `TestOneReaderCannotTakeTheHoldsOfOthers`, `TestReserveAdmitsOtherAccountsUpToItsLimits`.
