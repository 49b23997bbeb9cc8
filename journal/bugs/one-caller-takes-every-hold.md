# One caller could take every hold (partly open)

**Found by** an independent tester (a model). With 1,000 holds of one reader, every backup and export was refused.

**Cause.** All callers shared one limit.

**Fix.** From cluster version 8 on, an account with fewer than 100 holds may exceed it. An account is a reader or writer, or else one label, which also separates the commands of a cluster without TLS.
The last 500 of the 2,000 holds are for administrators. A lower limit per caller was rejected, because it would refuse programs that work today.

**Cost.** The system group's state can have twice as many holds.

**What remains.** A hold has no interval, so it stops the collection of every team's keys (`TestKnownIssueHoldOfAReaderCoversTheKeysOfAllTeams`).

**Tests.** `TestOneReaderCannotTakeTheHoldsOfOthers`, `TestReserveAdmitsOtherAccountsUpToItsLimits`.
