# Multi-key gets do not split a range by load (open)

**Found by** an independent tester (a model), at 6969da2. After 25 s of 2,000 gets a second, of 100 keys each, there was still one range. 25,000 point reads a second split it.

**Cause.** A get counts as one read, at its first key.

**An attempt that failed.** d1f8710 counted each key, and the case made 13 to 15 ranges. Another tester then polled the newest 1,000 of ascending keys 40 times a second, which split off a range of 50 kB every 5 s, without end.
A window of keys that moves slowly enough passes any check for a lasting load, and ranges never merge. That is worse than a range that stays busy, so the change is undone.

**A second attempt.** 74a4dd4d did the same once ranges could merge, and the moving window then levelled off at 16 ranges.
Another independent tester (a model) read a table of 1,000 small rows with 3,000 gets of all its keys a second. It split into 160 ranges, its commits were refused for exceeding 128, and the gets became half as fast. Case: `wide-gets-split-small-table`.
A split relieves nothing if every get reads both halves, so a fix must refuse a key that lies within most sampled gets. This change is undone too.

**Test.** `TestKnownIssueMultiKeyGetsSplitNoRange`.

**A sibling, fixed.** A tester read that a split by load could choose a scan's bound, which may be one byte above the key limit: `TestScanBoundAboveTheKeyLimitIsNoSplitKey`.
