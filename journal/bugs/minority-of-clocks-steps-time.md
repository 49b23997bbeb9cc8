# Three wrong clocks of nine stepped the time at a reboot

Found by an independent tester (a model). Case: `minority-of-clocks-steps-time-at-reboot`.

**How it showed.** After a power loss the system voters booted first, three of them an hour ahead. The cluster time followed them, and every row with a TTL of 30 minutes expired.

**Cause.** After 3 s, the keeper took the majority of whichever nodes had reported.

**Fix.** Only a majority of all nodes moves the time above the last expiration. Without one it continues there, and steps as soon as a majority reports.
The usual minute does not apply to that step, because it shortens the TTL of each row that is written until then.

**Cost.** If most nodes boot over 3 s after the system group has a leader, the cluster refuses RFC 3339 times until they are back, and then interrupts writes once more for about a second.
Rows outlive their TTL until that step. A change of the leader in between restores the minute.

**Test.** `TestOnlyAMajorityOfAllNodesStepsTheTimeAtAReboot`.
