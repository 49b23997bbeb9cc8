# Each split sent a throttled write to the end of the queue

**Found by** the scenario `ascending-load`, which had refusals in [3 of 9 runs](bug-lagging-follower-sustains-overload.md) on a busy machine.

**How it showed.** With 8,000 writes in progress and about 9,000 answered a second, the mean latency was under 1 s. A trace of the client showed single writes that were over 4 s old.

**Cause.** A write that a split or a transfer had redirected joined the [queue](bug-bulk-writers-refused.md) behind all newer ones, with the range ID of that moment.
The range splits about once a second, so the ID was often outdated again when its turn came.

**Fix.** One queue, in the order in which the calls began, replaces those of refused and unsent writes. A write takes its range ID when it leaves the queue.

**Cost.** A binary search and a lookup in the range cache for each queued write. Other writes are unaffected.

**Test.** `TestThrottledAppendsSurviveSuccessiveSplits`, in virtual time. Without the fix, 2,010 of its 20,000 writes failed.
