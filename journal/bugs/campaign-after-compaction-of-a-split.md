# A follower panicked if it campaigned during a catch-up

**Found by** an independent tester (a model). Case: `campaign-during-catch-up-panics`.

**How it showed.** A follower with 192 MiB received 80 splits, large commits and a replica change in one Ready, and lost its leader. It exited with `error scanning unapplied entries`.

**Cause.** Such a Ready [stays in progress](catch-up-in-one-pass.md) for several passes, and Raft reads its entries before a campaign.
The limit on the retry records that logged splits have copied compacted the log meanwhile, without the check of the other compactions.

**Fix.** That limit waits until the Ready has ended or its replica is destroyed.

**Cost.** Later splits, of other ranges too, stay in the logs for those passes.

**Test.** `TestSplitsAreCompactedOnlyAfterTheirReady`.
