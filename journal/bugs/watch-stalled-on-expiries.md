# Idle watches made another one stall on expirations

**Found by** an independent tester (a model). Case: `watch-stalls-on-expiries-beside-idle-watches`. Beside 500 idle watches, one of 300,000 expiring rows fell over a minute behind.

**Cause.** The memory for upcoming expirations was divided equally, which left 200 keys, and each refill reads the watch's whole interval.

**Fix.** Half of that memory is divided among only the subscriptions that need more than their equal share.

**Cost.** None. **Test:** `TestIdleSubscriptionsLeaveMemoryForTheExpirationsOfAnother`.

## Many watches of one mass expiry

Case: `many-watches-of-a-mass-expiry`. Hundreds of watches that each needed more still had small shares, and read their intervals dozens of times.

**Fix.** Expirations that are due leave with the next batch. So a subscription that lags borrows an eighth of a write buffer for that one batch, and two do so at a time.
At `--memory 256MiB`, 100 watches had all of 100,000 expirations after 22 s instead of 87, in one run each on a busy machine.

**Cost.** Up to a further quarter of a write buffer, which is 1/128 of `--memory`.

**What keeps a small share.** A subscription that reads its changes from storage, and rows that all expire at one timestamp. Their schedule outlasts a batch.

**Tests.** `TestManyWatchesOfAMassExpiryNeedFewSearches`. `TestSessionMatchesModel` runs with loans too.
