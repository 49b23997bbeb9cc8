# The hold of a step lags by the absence of the nodes with the first row that has a TTL (open)

**Found by** an independent tester (a model). Case: `first-step-hold-lags-by-absence`. A gap in [an earlier fix](late-node-stops-history-collection.md).

**How it shows.** The only row with a TTL is on nodes that return 35 s after its put, and meanwhile the cluster time steps by 20 s. The step's hold was up to 75 s old, instead of at most 40 s, and remained 25 s after the row's TTL. No data is lost.

**Cause.** Without a row that has a TTL, the step gets no hold, and stays pending in `stepFrom` while the collection is paused. The late report reaches `ObserveTime` first, which creates the hold with its whole TTL. Only `ExtendStepHold` subtracts the time that has elapsed since the step.

**Fix left to try.** None was attempted. `ObserveTime` could subtract the time since `stepTo` too, after it has decided whether the hold is a lasting one.
Members of the system group must apply that alike, so it needs a cluster version or a field in the command. Subtracting too much would collect rows before their TTL has elapsed.

**Test.** `TestKnownIssueFirstStepHoldLagsByTheAbsenceOfALateNode`. With an earlier row that has a TTL, its hold stays within the bound.
