# Every rejection repeated the whole window

**Found** on 30 machines under 1 KB writes. After stalls of 2 to 3 s, replicas stayed behind for a minute, and ranges were unavailable until the load stopped.
Nodes sent up to 29 GB of Raft messages where about 5.5 GB were needed, and counted up to 1,173 overflows of a connection's backlog.

**Cause.** After one lost append, a follower rejects all appends that are in flight. etcd/raft starts a probe at the first rejection and ignores the others.
But each rejection also carries the follower's applied index, which `AcknowledgeApplied` passed to Raft as an acknowledgement. An acknowledgement of exactly `Match` ends a probe,
so the leader sent its whole window, up to 16 MiB, and the rejection then started another probe. The copies overflowed the backlog, whose reset lost further appends.
Statuses have their own connection, so both nodes counted each other as live.

**Fix.** An applied index that Raft already knows is ignored, unless the leader itself has paused that follower. Only the leader changes, so there is no version gate.

| Three runs each | Before | After |
|---|---|---|
| Raft messages, MB | 2,950, 2,908, 3,089 | 380, 395, 384 |
| Overflows | 47, 62, 70 | 0, 0, 0 |
| Failed writes of 150,000 | 10,737, 28,104, 21,414 | 2,700, 0, 2,811 |

The method was `demo --nodes 3 --ranges 120 --keys 24000 --value-size 1024 --memory 2GiB` on a busy machine, `network_bytes_per_second` at 12 million, 5,000 writes a second for 30 s,
and `SIGSTOP` for 2.5 s on the node in eu-west. With 20 million and 480 ranges, 29,222 and 5,430 writes failed before, and none after.
Dropping the connections once, or stalling the disk for 2.5 s, did not start the cycle at 20 million.

**Not changed.** Each reply to a heartbeat still repeats an unanswered probe, of up to 1 MiB per range. The windows are per range, so their sum can still [exceed a backlog](catch-up-resets-slow-link.md).

**Tests.** `TestLostAppendIsRetransmittedOnce`, in which the leader retransmitted 19,700 entries instead of 100, and `TestKnownAppliedIndexResumesAPausedFollower`.
