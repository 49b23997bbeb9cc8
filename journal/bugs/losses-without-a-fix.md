# Losses and wrong answers that no change can prevent (open)

Found by a review of the documented limits. Each argument gives two executions in which the running nodes have the same disks, clocks and messages, and so act alike. One of them requires that action.
Other files have the arguments for [a second `init`](second-init.md), [a pause that no clock shows](resumed-clock.md#what-cannot-be-detected), [rows that expire early](most-clocks-ahead-expire-rows.md), [a delayed command](delayed-command-undoes-later-one.md) and [a missing copy](restore-commits-refused-write.md).

**Sealed snapshots of all nodes.** In one execution, all machines lose power at time t, and boot at u. In the other, their disks are copied block by block at t, the cluster runs on, and the machines boot on those copies at u.
The first must serve again. Only a witness of the time between differs: a disk, cursor, client or backup chain, and [each of those exposes it](rollback-with-seals-goes-unnoticed.md), also the [Python and Node.js clients](python-and-nodejs-clients-miss-a-rollback.md), which this argument had overlooked. A counter outside the disks, as in a TPM, would be restored with a virtual machine.
`TestKnownIssueSealedSnapshotsOfAllNodesServeOldValues`.

**`recover` from a minority.** A write is acknowledged by A and B while C is cut off, and A and B are destroyed. No remaining bit depends on the write.
Waiting for all three replicas would keep it, but one failed node would then stop all writes. Committing a survivor's unapplied entries keeps some such writes, and [was tried](../recovery.md#what-to-keep): it revives entries that a lost leader had replaced.
`TestKnownIssueRecoveryFromAMinorityLosesAnAcknowledgedWrite`.

**`decommission` beside old disks.** In one execution, all nodes lose power at t, and C's disk dies. In the other, A and B boot on snapshots from t, and C, which has later writes, does not answer.
The first must be able to continue without C, and that is the command's purpose. It [prints the risk](decommission-ends-wait-silently.md).
`TestKnownIssueDecommissionBesideOldDisksLosesWrites`.

**Equally wrong clocks.** In one execution, all clocks are right, a put commits at 13:00, and a caller then asks for 12:01. In the other, all are an hour ahead, the put commits at 12:00, and the caller asks for 12:01.
The first must not return the put. A request over HTTP or gRPC has no other time than the one that it asks for. A command or client could compare its own clock, but cannot tell which side is wrong: it would refuse every RFC 3339 time on a machine with a wrong clock, although a time that a person has typed is then answered correctly. That was only argued.
`TestKnownIssueEquallyWrongClocksShiftAnRFC3339Read`.

**A write below a read of another range.** A replica of range R serves a read at T. The leaseholder of range S has sent and received the same messages whether or not that happened, so it gives its next write the same timestamp.
To put that above T, either the read must first reach every leaseholder, which is a message to 450 nodes, or reads must stay below a timestamp that all ranges have closed, so that one slow or unavailable range stalls all reads.
The third way is to delay each read until every clock has passed T. That needs a bound on the difference between clocks, on which no answer may depend, and would add the new lease's lead of seconds to strong reads after each failover.
No row of any read changes, and a read or transaction that includes both ranges closes T in both. Commit 27f54bb7 stated P3 per range too.
`TestKnownIssueWriteCommitsBelowAReadOfAnotherRange`.
