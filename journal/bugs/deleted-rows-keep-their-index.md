# Deleted rows kept their entries in the expiry index

Found by an independent tester (a model). Case: `deleted-ttl-rows-keep-their-index`.

## How it showed

58 of 122 MiB stayed after `delete-range` of rows with a TTL of 120 days.

## The cause

Clearing a span of the base reads no row, so it removed no entry. Only the sweep at the end of the TTL did. The same held for a removed replica, a discarded snapshot, and an overwrite without a TTL.

## The fix

Those changes add to an estimate of the orphaned entries. At an eighth of the index, a pass removes the entries whose version is not in the base. The estimate is not stored, so each start has a pass too.

A snapshot commits entries before their versions, and a restore can add an entry that equals an orphan. So both announce their spans first. A step skips the announced spans, and is repeated if one appears before its commit.

## The cost

A pass reads the whole index in the background, 8 MiB at a time. Of each part it looks up 256 entries, and the rest only if a sixteenth of those are orphans.

## Tests

`TestRangeDeletionFreesTheExpiryIndex`, `TestPruneRemovesIndexEntriesWithoutAVersion` and `TestPruneKeepsTheEntriesOfAStage`.
The history's model test interleaves the steps with flushes and stages, and checks that each version has its entry. It failed when any of the three guards was removed.
