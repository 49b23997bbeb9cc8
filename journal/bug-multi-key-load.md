# Multi-key gets never split a range by load

**Found by** an independent tester (a model), at 6969da2. After 25 s of 2,000 gets a second, of 100 keys each, there was still one range. 25,000 point reads a second split it.

**Cause.** A get counted as one read, at its first key.

**Fix.** Each key counts, and the sample is a pseudorandom one of them. The same case makes 13 to 15 ranges in three runs. A scan still counts once: its rows cost much less than lookups.

**Cost.** One atomic load and one pseudorandom number per get of several keys. Such workloads make more ranges.

**Test.** `TestEachKeyOfAGetCountsTowardASplit`.
