# Commits of a hot key delayed puts of their other keys for seconds

**Found by** a model. Case: `hot-key-commits-starve-puts`. 16 callers committed one hot key and one of four others, across three regions. Puts of such another key took up to 4.3 s.

**Cause.** A commit locks its other keys while it queues for the hot one, until a recovery aborts that attempt after 500 ms.
A put waited for each older commit in its key's queue. Their retries keep their priority, so they passed the put again until all had committed.

**Fix.** A write outside a transaction waits only for the lock that is held, for reservations and for earlier such writes. It gets its timestamp before the queued commits.
It keeps no lock, so it delays none of them.

| Three runs of 20 s, nine processes on four cores | 58f9dc29 | The fix |
|---|---|---|
| Median put | 1.12, 0.73, 1.81 s | 0.42, 0.42, 0.40 s |
| Longest put | 4.34, 4.23, 2.12 s | 0.74, 0.86, 0.86 s |
| Commits | 150, 141, 165 | 140, 143, 157 |

**Cost.** A queued commit that has read the key now conflicts with such a put. Its reservation after three conflicts still stops puts.

**What remains.** The put waits for one lock, of up to 500 ms and two consensus rounds. A younger commit across ranges waits for all older ones, which keeps those from starving.
These were rejected on paper:

| Option | Why not |
|---|---|
| A put starts the recovery at once | A stream of puts could abort every attempt of an older commit |
| A retry prepares the hot key first, and then the others | It holds the hot key for two rounds, which halves its rate, and first attempts do not change |
| The hot range refuses a part behind a long queue | An abort makes existing clients retry at once, and [retries add to an overload](commits-collapse-at-capacity.md). `overloaded` shrinks their window for all keys of the node |

**Tests.** `TestPutWaitsForOneLockBesideTheCommitsOfAHotKey`. `TestKnownIssueCommitsOfAHotKeyDelayPutsOfTheirOtherKeys` shows the rest.
