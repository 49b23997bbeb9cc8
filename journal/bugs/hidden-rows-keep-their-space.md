# Deleted and shortened rows kept their space

Found by an independent tester (a model). Cases: `delete-range-frees-no-space` and `shrunk-rows-free-no-space`.

## How it showed

160 of 160 MiB stayed after `delete-range` of an import, if a few earlier rows had the same prefix. As much stayed after all rows were overwritten with short values, and had expired.

## The cause

A rewrite started only from estimates of what the deletions cover. Pebble's estimate for a deleted range omits level 0, a single deletion knows only the newest value, and an overwrite reads nothing.

## The fix

The engine also measures from the other side. It samples 32 evenly spaced bytes of each table that a newer one overlaps, and looks up their keys.
A row that is absent, or less than half as large, counts as deleted. That needs no record in the files, so it also frees what an earlier release has left.
Reading the former value of each merged key was rejected on paper, since it would add a lookup to every write.

## The cost

After each merge of [more than a few rows](light-writes.md), an index and about 64 blocks are read per overlapped table, for at most 16 tables a second. A terabyte therefore takes about an hour, by calculation. `TestKnownIssueHiddenRowsOfManyTablesAreFoundLate` counts 15 s for 256 tables. Overwrites of similar size still wait for Pebble's compactions.

## Tests

`TestRangeDeletionFreesTablesOfLevelZero`, `TestShortenedValuesFreeTheirSpace` and `TestOverwritesOfEqualSizeCauseNoRewrite`.
