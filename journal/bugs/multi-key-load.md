# Multi-key gets did not split a range by load

**Found by** an independent tester (a model), at 6969da2. After 25 s of 2,000 gets a second, of 100 keys each, there was still one range. 25,000 point reads a second split it.

**Cause.** A get counted as one read, at its first key.

**An attempt that failed.** d1f8710 counted each key, and the case made 13 to 15 ranges. Another tester then polled the newest 1,000 of ascending keys 40 times a second, which split off a range of 50 kB every 5 s, without end.
A window of keys that moves slowly enough passes any check for a lasting load, and ranges did not merge then. That was worse than a range that stays busy, so the change was undone.

**Fix.** The same change, now that idle ranges merge. On three processes, 40 gets a second of 1,000 keys, whose window moved by 100 keys a second, made 15 ranges in 75 s. There were 15 or 16 for the remaining 135 s, and no get failed.

**Cost.** Such a load causes a split and a merge every 5 s, as one of point reads does. A get whose keys span the new boundary needs two requests.

**Test.** `TestMultiKeyGetsSplitARange`.

**A sibling, fixed.** A tester read that a split by load could choose a scan's bound, which may be one byte above the key limit: `TestScanBoundAboveTheKeyLimitIsNoSplitKey`.
