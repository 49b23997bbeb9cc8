# Commits with equal priorities deadlocked

**Found by** an independent tester (a model). Case: `commits-with-equal-first-read-timestamps-deadlock`.

**How it showed.** Two HTTP commits of the same keys in two regions had the same `first_read_timestamp`, as bounded reads give. In 17 of 20 rounds, both got `outcome_unknown` after 5 s.

**Cause.** A waiting part only started the recovery of a strictly younger one. Each commit prepared its near part, both were aborted after the recovery delay, and both retried at once.

**Fix.** Equal priorities are ordered by the nonce of their attempts. A recovery is safe at any time, so nodes without the fix can run beside it. In three runs, all 60 rounds committed within 0.54 s.

**Cost.** One comparison for a part that must wait.

**Test.** `TestDeadlockOfEqualPrioritiesEndsBeforeTheRecoveryDelay`.
