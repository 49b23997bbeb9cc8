# A follower panicked if its log was compacted during a Ready

**Found by** the simulation: seed 21001003330 with `-disaster restore`, at 0d025749.

**How it showed.** A follower with an injected apply delay campaigned, and exited with `error scanning unapplied entries`. An independent tester (a model) then showed it on real processes with that delay: in 5 of 5 runs before the fix, and 0 of 6 after. Case: `last8-campaign-with-delayed-apply`.

**Cause.** The replica had applied an entry of a Ready that was still in progress, and the limit on retained entries dropped it. Raft counts it as applied only after that Ready, and reads it before a campaign.
The guard of [an earlier fix](campaign-after-compaction-of-a-split.md) covers only a Ready that is marked as partly applied, and an earlier delayed apply had cleared that mark. No way without the injected delay is known.

**Fix.** The group itself compacts no entry above Raft's own applied index while a Ready is in progress.

**Cost.** Those entries stay in memory until the Ready ends.

**Test.** `TestCampaignFindsTheAppliedEntriesOfAReadyInProgress`. The seed passes.
