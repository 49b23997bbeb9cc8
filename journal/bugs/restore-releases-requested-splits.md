# `restore` released the operator's split keys

**Found by** an independent tester (a model). Case: `restore-releases-requested-split-keys`.

**Cause.** It split at the source's range starts, and afterwards released all those keys, also the ones that had been requested before.

**Fix.** Its split keys end with the restore's ID, so a resumed command and `--cancel` release exactly those. It adds none where a range starts already.
Only skipping the existing boundaries would have kept an interrupted restore's own for good. Releasing each at once would let the empty ranges of a long restore merge.

**Cost.** Those boundaries are longer, and the first batch of each range can span two ranges.

**Test.** `TestRestoreReleasesOnlyItsOwnSplitKeys`.
