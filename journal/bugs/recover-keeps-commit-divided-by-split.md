# `recover` silently kept half of a commit

**Found by** an independent tester (a model), with simulation seed 7700003308 and `-disaster restore`. Case: `recover-silently-keeps-partial-commit`.

**How it showed.** Ranges merged, took one commit of eight keys, and split at the same keys. A restore from earlier and later copies kept four of the writes, and asked for no flag.

**Cause.** A commit within one range leaves no vote. The plan looked for such commits only in newer copies that overlap an old one, and here none did.

**Fix.** A split raises `CommitBounds.Unconfirmed` of both halves to the last commit of several keys. Any copy that is older then makes the plan ask for `--allow-partial-transactions`.
That also covers a survivor that was removed from its range before the merge. No format changes.

**Cost.** `recover` also asks for the flag if a survivor lags behind a commit of several keys that any split has followed. After a split, other ranges can keep the votes of its last transactions 10 s longer.
Splits that an earlier release has applied need [another bound](recover-after-split-of-earlier-release.md).

**Rejected on paper.** Suspecting every newer adjacent copy would ask for the flag in nearly every recovery under load.

**Test.** `TestSplitLeavesEarlierCommitsOfSeveralKeysUnconfirmed`, and that seed.
