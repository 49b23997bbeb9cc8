# `recover` silently kept half of a commit after a split by an earlier release

**Found by** a developer (a model), as the remainder of [an earlier fix](recover-keeps-commit-divided-by-split.md).

**How it showed.** Two ranges merge, take a commit of keys in both spans, and commit 27f54bb7 or an earlier one splits them at the same key. The newest surviving copy of one half predates the merge. `recover` kept the other half's writes, and did not ask for `--allow-partial-transactions`.

**Cause.** Such a split did not raise `CommitBounds.Unconfirmed`. The plan thus saw the bounds of two ranges of which one has had a commit of its own, and the other lags.

**Fix.** From cluster version 8 on, the stored transactions of a range end with `CommitBounds.Unmarked`. A record without that field may be from an earlier release, so the decoder takes its last commit of several keys as the bound. That covers disks, snapshots and merges, and needs no command.
The plan asks for the flag if a copy has no majority and is older than that bound of a neighbor, whose descriptor version leaves room for a merge and a split.

**Cost.** Up to 9 bytes in each saved record. Until `upgrade finalize`, each restart or snapshot raises the bound. So a restore from copies of such a cluster under transactions usually needs the flag, although no commit may be partial. Nothing on those disks can tell.

**Rejected on paper.** Treating every `CommitBounds.MultiKey` as unconfirmed would ask for the flag in nearly every recovery under load, for good. The time of the finalization as a bound needs new state in the system group and on every node.

**Tests.** `TestSplitOfAnEarlierReleaseLeavesAnOlderNeighborUnverified` decodes the record that the earlier release leaves, and does not run that release. `TestOnlyTheFormatOfAnEarlierReleaseRaisesTheUnmarkedBound`.
