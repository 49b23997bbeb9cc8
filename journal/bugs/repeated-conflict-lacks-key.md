# The repeat of a conflict in a read interval lacked its key

**Found by** two independent testers (models). The repeat of a failed commit's `request_id` had a `current_timestamp`, but no `key`.
Cases: `repeated-conflict-omits-its-key`, `repeated-commit-conflict-lacks-key`.

**Cause.** The recorded result had only a hash, which can be matched only against the keys that a commit lists.

**Fix.** From cluster version 8 it has the key. A flag in the log entry says so, so that all replicas record the same. The key is withheld from a repeat that has not read it, which may come from another identity.

**Cost.** The record of a conflict grows by its key. Results of nonces are in memory, and keep only keys of up to 255 bytes.

**A longer key.** A call without a `request_id` lacked it if its first reply was lost, and its retry's validation found another key.
That caller has seen no result, so the leaseholder now returns the conflict of the retry's validation. `TestRetryOfACommitNamesALongConflictKey` shows it on a node.
Recording the key was rejected: a commit of a few bytes would keep 4 KiB for a minute on each replica, which no limit covers.

**What remains.** The retry finds no conflict of its own if a split has moved that key to another range, if `read_timestamp` has been collected, or if `max_timestamp` has passed.
`TestKnownIssueRetryOfACommitLacksALongConflictKey` shows the record without its key.

**Tests.** `TestRepeatedCommitNamesTheKeyOfItsFirstConflict`, `TestRetryOfACommitGetsItsConflictKey`, `TestVotesHideForeignConflictKeys`, `TestConflictNamesOnlyAKeyOfItsCommit`.
