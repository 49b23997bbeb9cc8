# Damage to the log's last write dropped it without an error

**The wait for a stalled survivor is fixed** by c02ae27d: `TestStalledSurvivorStopsNoWriteAfterARecovery`. The rest of this page describes the earlier state.

**Found by** an independent tester (a model), at 697212c, with [other damage](damaged-directory.md).

**How it showed.** After one flipped bit in the last block, a start succeeded without that block's records, although their sync had been reported.

**Cause.** A power loss during a write leaves the same bytes, and only a later write proved that a block had been synced.

**Fix.** Every sync ends with a slot, which only syncs without records used to write. The slot holds the end of the blocks, and is written after they are durable and before the sync is reported.
A bad block that no slot covers was therefore never reported. The format is unchanged, and earlier releases already read slots this way.

**Rejected.** A record at a clean stop misses a crash, and an unsynced marker misses a power loss. A slot after the acknowledgement costs the same writes, and leaves a window.

**Cost.** A sync with records is two synced writes in turn, and 4 KiB more. On a disk that limits operations it takes twice as long, so such a node is degraded at half the former latency per write.
`go test ./internal/storage/raftlog -run '^$' -bench PacedSync -benchtime 1000x`, two alternating runs each at a load average above 100 on 32 cores:

| Per sync | 05ed0db | With the slot |
|---|---|---|
| CPU time, µs | 286; 299 | 449; 443 |
| p50, µs | 655; 494 | 1,513; 1,284 |

It also costs availability, as an independent tester (a model) found. With all disks at three operations a second, 61 of 77 writes failed, against 0 of 63 before.
In one run each, 6 of 63 failed at four a second and none at ten; at 05ed0db, 13 of 58 failed at two. The fix stays, since the old bug dropped acknowledged writes.
`TestKnownIssueWritesFailWhileAllDisksAreVerySlow` shows it. Longer liveness timeouts were not tried: they would delay every failover.

On a saturated disk, each of the two writes waits in the queue. One of three survivors of a `recover` then counts as dead at 250 kB/s, where 05ed0db did at 125 kB/s, and all writes wait for a third system voter.
At 500 kB/s they did not, in two runs. `TestKnownIssueStalledSurvivorStopsAllWritesAfterARecovery` shows the wait.

**Failed attempt to restore the limit.** The slot could hold a copy of a small block, so that both are written at once and a start takes whichever is intact.
A prototype of that timing still failed in three of three runs at three operations a second, since it needs two operations. With one operation per sync, no put failed in three runs of a minute.
One write cannot keep the detection: if damage covers its whole extent, the file looks as it does after a power loss during that write. The concurrent writes would help only where latency is the limit, and need a new format, so they were left out.

**Tests.** The cases `last payload`, `last block header` and `zeroed last page` of `TestDamageToSyncedDataIsReported`. `FuzzReplay` no longer excuses any lost record.

**Later.** [Formatted sectors](../write-cost.md#one-disk-write-per-sync) keep the detection with one write. The argument above assumed that unused space holds zeros.
