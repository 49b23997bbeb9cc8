# Idle watches made another one stall on expirations

**Found by** an independent tester (a model). Case: `watch-stalls-on-expiries-beside-idle-watches`. Beside 500 idle watches, one of 300,000 expiring rows fell over a minute behind.

**Cause.** The memory for upcoming expirations was divided equally, which left 200 keys, and each refill reads the watch's whole interval.

**Fix.** Half of that memory is divided among only the subscriptions that need more than their equal share. Hundreds of watches that each follow a mass expiry still have small shares (`TestKnownIssueManyWatchesOfAMassExpiryRepeatTheirSearches`).

**Cost.** None. **Test:** `TestIdleSubscriptionsLeaveMemoryForTheExpirationsOfAnother`.

## Many watches of one mass expiry (open)

Case: `many-watches-of-a-mass-expiry`. At `--memory 256MiB`, 100 watches have all of 100,000 expirations after 87 s.

**An attempt that was undone.** Commit ba10f20e lent a lagging subscription an eighth of a write buffer for one batch, which reduced that to 22 s.
An independent tester (a model) then showed, in the case `expiry-loans-delay-a-fast-watch`, that such a batch has about 12,000 expirations. A dozen of them fill the memory of all streams until slow consumers have read them.
A fast watch of other keys lagged by over 20 s, instead of 0.4 s, which is worse than the old bug. A loan would have to outlast a batch, so that batches stay at 64 KiB; that was not built.
