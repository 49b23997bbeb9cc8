# A commit grew when it was divided among its ranges

**Found by** independent testers (models). Cases: `wide-commit-with-long-keys-is-overloaded`, `small-commit-exceeds-limit-after-partition`.

| How it showed | Cause | Fix |
|---|---|---|
| A commit of 12 kB got `invalid_argument` for 8.8 MB | Each read interval got a copy of each boundary that it crossed | Overlapping intervals are joined first, and a part's limit allows for two boundaries |
| One key of 4 KiB in each of 128 ranges was `overloaded` on an idle cluster, and took a node to 1.1 GiB | Each part carries a key of every part, 64 MiB in all | Above 2 MiB, a part is named by a prefix of that key within its range. The node then peaks at 136 MiB |
| By reading: the gateway's limit on memory missed both | It charged a commit before the partition | It also charges what each attempt adds |

A question about a part goes to the range of its anchor, so no split may separate a prepared part from its shortened anchor. That changes how a split applies, and needs cluster version 8.
A client does not know the active version. If a node refuses a shortened anchor, it repeats the attempt once with whole keys.

**Cost.** One aborted attempt for such a commit before version 8 is active. The preview of `recover` lists the prefixes in place of its keys.

**What remains.** A prefix cannot be shorter than what a key shares with its range's start. Naming parts by range ID would lose them after a split or merge, so that was not tried.
Nor was encoding each anchor relative to the part's own: it changes the log, snapshots and the client protocol, and saves nothing where each range has another long prefix.

**Tests.** `partition_test.go`, `anchors_test.go`, `TestSplitBetweenAShortAnchorAndItsKeyDividesThePart`, `TestShortAnchorNeedsItsClusterVersion`, `TestCommitIsChargedForWhatItsPartsRepeat`. `TestKnownIssueWideCommitRepeatsLongCommonPrefixes` shows the rest.
