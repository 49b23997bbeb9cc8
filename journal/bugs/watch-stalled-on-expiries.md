# Idle watches made another one stall on expirations

**Found by** an independent tester (a model). Case: `watch-stalls-on-expiries-beside-idle-watches`. Beside 500 idle watches, one of 300,000 expiring rows fell over a minute behind.

**Cause.** The memory for upcoming expirations was divided equally, which left 200 keys, and each refill reads the watch's whole interval.

**Fix.** Half of that memory is divided among only the subscriptions that need more than their equal share. Hundreds of watches that each follow a mass expiry still have small shares (`TestKnownIssueManyWatchesOfAMassExpiryRepeatTheirSearches`).

**Cost.** None. **Test:** `TestIdleSubscriptionsLeaveMemoryForTheExpirationsOfAnother`.
