# `recover` can silently keep half of a commit after a split by an earlier release (open)

**Found by** a developer (a model), as the remainder of [an earlier fix](recover-keeps-commit-divided-by-split.md).

**How it shows.** Two ranges merge, take a commit of keys in both spans, and commit 27f54bb7 or an earlier one splits them at the same key. The newest surviving copy of one half predates the merge. `recover` keeps the other half's writes, and does not ask for `--allow-partial-transactions`.

**Cause.** Such a split did not raise `CommitBounds.Unconfirmed`. The plan thus sees the bounds of two ranges of which one has had a commit of its own, and the other lags.

**Why it is open.** Two fixes were rejected on paper, and neither was tried.

- Treating every `CommitBounds.MultiKey` as unconfirmed would ask for the flag in nearly every recovery under load, so the flag would stop marking a real risk.
- Raising the bound once in each range, at the upgrade, changes replicated state. It needs a new command behind a cluster version and a write in every range, which is not a small change.

The risk ends once no copy from before such a merge is left, on a node or among the copies for a restore.

**Test.** `TestKnownIssueSplitOfAnEarlierReleaseHidesAPartialCommit` gives the plan the bounds that each release leaves. It does not run the earlier release.
