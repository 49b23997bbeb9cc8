# An undecided commit stopped the recent reads of all keys of its ranges

**Found by** a model, in a [benchmark of commits](../transaction-clients.md#overdue-answers).

**How it showed.** When a range lost its majority during a commit across ranges, the commit's other ranges refused 3 s reads and strong reads until that majority returned. Under many commits, that reached about half of all ranges.

**Cause.** A replica had one closed timestamp, which it kept below its oldest prepared part.

**Fix.** That timestamp stays. While a replica has prepared parts, its view also holds them, with the promise that they limit.
A read above the closed timestamp is served up to that promise, if no part at or below its timestamp writes one of its keys. No format or message has changed.
A part has its timestamp and its log entry before such a read, so a write that begins after the read still commits above it. The part's decision can then store other keys below the read's timestamp.

A strong read still waits for every earlier part that can commit above it, because released clients read further keys at its timestamp.
No attempt commits at or above its expiration, so that wait now ends 5 s after the attempt's start, and depends on no clock.

Nine processes with 100 ranges, and 50 callers with commits of four random keys. Two nodes were paused, which left 76 ranges with a majority. The table counts those that refused a get of a key outside all commits, in each run:

| | Without the check per key | With it |
|---|---|---|
| 3 s read | 40, 37 | 0, 0, 0 |
| Strong read | 40, 37 | 0, 0, 0 |

Of 150 keys of the failed commits, none that was served during the pause had another value at that timestamp afterwards.

**Cost.** Each publication of a view with prepared parts allocates, and copies their list if that has changed. A part's keys are sorted once, if a read needs them. Such reads miss the batched path of point reads.
A view holds the bounds of its span in 72 bytes instead of 80. None of this was timed.

**Tests.** `TestUndecidedCommitStopsOnlyRecentReadsOfItsKeys` and `TestUndecidedCommitStopsOnlyLeaseholderReadsOfItsKeys` fail without the fix. `TestReadIsLimitedByTheOldestPartThatWritesItsKeys` covers the bounds.

## What remains

- Watches and the changes of an incremental backup follow the closed timestamp of the whole range (`TestKnownIssueUndecidedCommitStopsWatchesOfOtherKeys`). The feed would need a timestamp per subscription and range.
- A strong or bounded get of several ranges chooses its timestamp by the interval from its first to its last key in each. It waits if an undecided key lies between them.
- A bounded read stays at the range's closed timestamp while that meets its bound.
