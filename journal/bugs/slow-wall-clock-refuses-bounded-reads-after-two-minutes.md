# One slow wall clock refuses bounded reads if the majority is lost soon after a reboot

**Found by** an independent tester (a model). Case: `slow-wall-clock-refuses-bounded-reads-after-two-minutes`. A cost of [an earlier fix](hidden-pause-fools-export-and-new-commands.md). **Open.**

**How it shows.** All nodes reboot, one with a wall clock that is an hour slow, and it loses the others 10 s later. Even after two minutes, `get` and `export` with `--max-staleness 10m` fail on it. A bound that covers the hour works.

**Cause.** A new client counts its lead over the node's wall clock as a possible pause if the cluster time was corrected or restarted in the two minutes before `age_expiration`. That stops with the heartbeats.

**Rejected, by reading.**

- Measuring the two minutes on `age_clock`: a correction stops with the heartbeats too, so a cluster time that was ahead stays ahead, and would hide a pause again.
- Doing so only if `time_of_day_floor` is the start of the last step: a restart keeps a cluster time that is ahead, and its correction starts only after a minute. A node with a correct wall clock, a cluster time that is an hour ahead, and a hidden pause of an hour sends the same topology as the node above.
- Undoing the earlier fix: its bug was a wrong answer.
- A new field in the samples, the saved clock and the topology, which says that most wall clocks agreed with the cluster time. A client would then ignore the node's wall clock. Its safety argument needs most wall clocks to be right, and fails in the second execution below.

**Why every fix brings back a wrong answer.** In one execution, the nodes reboot, one wall clock is an hour slow, and its node loses the others.
In the other, that clock is right, the others are an hour ahead, and the node is then paused for an hour with both its clocks, while the others take writes.
The node's disk, clocks and messages are equal in both, and so is the client's wall clock. So a read that succeeds in the first misses an hour of writes in the second, which is refused today.
The second execution does get that wrong answer if it starts over two minutes after the reboot, which is a known issue. A fix would extend it to those two minutes.

**Test.** `TestKnownIssueSlowWallClockRefusesBoundedReadsAfterARestart`.
