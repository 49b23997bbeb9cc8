# An undecided commit stops the recent reads of all keys of its ranges (open)

**Found by** a model, in a [benchmark of commits](../transaction-clients.md#overdue-answers).

**How it shows.** When a range loses its majority during a commit across ranges, the commit's other ranges refuse 3 s reads and strong reads until that majority returns. Under many commits, that reaches about half of all ranges.

**Cause.** A replica has one closed timestamp, which it keeps below its oldest prepared part.

**A fix that was undone.** 84fba11b served a read above that timestamp if no earlier part wrote one of its keys.
On nine processes with 100 ranges and 50 callers, two paused nodes left 76 ranges with a majority. Without the change 37 and 40 of them refused a key outside all commits, and with it none did, in three runs.

An independent tester (a model) then showed that it breaks the third promise within a range. Case: `commit-lands-below-served-read`.
The followers of a commit's second range paused for 0.7 s, the first range answered a get of another key at T, and the commit succeeded 200 ms below T, in 10 of 10 trials.
No returned row was wrong. But a caller may take a read at T as proof that its range has no further changes through T.
The same tester found that the check cost parts times keys on the store's thread: beside 1,000 undecided parts, gets of 10,000 keys ended the epochs of healthy nodes (`wide-gets-beside-undecided-commits-stall-node`).

**Why no fix keeps both.** The first range cannot tell two cases apart while the second is silent: its part has reached a majority, and the commit may be acknowledged; or it is on one disk, and commits when the others return.
In the first case the timestamp is final, so the range cannot move or abort the commit. If it serves a read above that timestamp, the second case commits below the read.
So either the reads wait, or the third promise holds only per key. The outage needs a lost majority and ends with it, while the promise would have failed after any brief delay, so the wait stays.

**Test.** `TestKnownIssueLostMajorityStopsRecentReadsOfAnotherRange`.
