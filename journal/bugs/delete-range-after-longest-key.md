# `delete-range` from just after a longest key skipped its first range

**Found by** two independent testers (models). With a start of 4,097 bytes, every call deleted the other ranges' rows and returned `outcome_unknown`.
Case: `delete-range-after-longest-key-is-partial`.

**Cause.** The start is the key of the first part's write, and was validated as a key, for that part only.

**Fix.** The start moves up to the interval's first valid key, which also works with nodes of earlier releases. An interval without one is refused like an empty one.

**Cost.** None.

**Test.** `TestDeleteRangeStartsAfterALongestKey`.
