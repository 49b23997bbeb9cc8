# Credit between peers

## Problem

A node dropped whole Raft messages in three places: when its inbox was full, when 1/32 of its memory had arrived since its last sync, and while its
write buffer was full. The sender learned nothing. Each range found its gap through a rejection or a heartbeat, left the direct mode, and sent its entries again.
A dropped message also took with it the acknowledgements and votes of ranges that were not slow.

With the catch-up queues on disk, there was a second cost. A slow follower that stays live is never paused, so the entries that it lacked went to no queue.
Once the log budget dropped them, each range needed a snapshot.

## Options

| Option | Result |
|---|---|
| Stop reading the socket | Not built. It needs no new format, but votes and acknowledgements wait behind the entries, and the sender's backlog overflows in place of the receiver's |
| Queue the encoded messages at the sender | Not built. That holds each entry twice, and the follower later gets as many small appends as it missed |
| Pause the follower in each range | Not built for a short wait. Each range then needs a heartbeat to resume, and any acknowledgement that was in flight resumes it too early |
| **Keep one descriptor per range and peer, and build the append when credit returns** | Chosen. The entries stay in the range's log. To Raft, the network has delayed and combined the appends |

The follower is paused only when the log budget is about to drop those entries, so that the catch-up queue takes them.

## Design

- Each message carries the size of all entries sent so far, repeats the other side's count, and grants a window beyond that.
- Each header replaces the last. I first planned to bind grants to the epoch and the connection. But credit protects only memory, so a wrong grant for one round trip is harmless,
  and a sender without credit asks ten times a second.
- Only entries count. If acknowledgements and votes counted too, an election of all ranges would use up a small node's credit.
- The budget is the former limit between two syncs. Equal shares would give each of 16 peers 2 MB per round trip at `--memory 1GiB`, whatever its load.
  So half of the budget follows the recent demand.
- My first version counted the entries in transit against the same budget. At `--memory 256MiB`, with 90 MB/s of puts and a round trip of 146 ms, the farther follower then
  fell behind and took 64 snapshots, against none without credit. A follower that keeps up now adds what it has recently synced, up to one more share. Two runs then had 0 and 1.
- Credit first returned only at the end of a sync. An independent tester (a model) found a seed in which a follower was sent entries that it already had. They started no sync,
  so each grant waited 500 ms for that of the next heartbeat. Credit now also returns whenever the log is idle.
- A delayed append keeps Raft's own commit index. Early commit is decided when a part leaves, because a part can end in an entry of an earlier term.
- A range has no timer while it waits for credit.

Before cluster version 9 is active, the drops remain. The inbox keeps its limit for all channels, but it is three times the credit.

## Measurements

Three nodes of 512 MiB on three shared cores, with 5,000 ranges, 4,000 puts of 4,000 bytes and 5,000 reads a second, for 40 s. The machine was overloaded by other work,
so the counts vary widely. No answer was wrong.

| Fault | Measure | Without | With |
|---|---|---|---|
| One disk is limited to 6 MiB/s for 12 s | Snapshots | 3,586 | 113; 252 with the credit for transit |
| | Bytes sent, over those of the values | 1.11 | 1.05 |
| The same, before the catch-up queues existed | Snapshots | 4,983 | 4,889 |
| One disk stalls five times for 1.3 s, likewise | Snapshots | 1,326 | 1,250 |
| Three rounds of a slow disk, a kill and a pause, on different nodes at once | Failed puts | 24,052 and 20,126 | 13,823 and 19,055 |

**Credit alone gained nothing**, as the third and fourth rows show. The log budget equals the former limit, so a follower that was far enough behind
to lose messages needed snapshots anyway. The gain comes from knowing which entries were never sent, and queueing those on disk.

## Independent test

An independent tester (a model) ran the [tests of the catch-up](catch-up-stream.md#independent-test) with credit, and found no wrong answer.
At 10 writes a second, the median latency equaled that of 9720c0a7. With values of 64 KiB and `--memory 128MiB`, 64 writers got 461 and 436 writes a second, against 458 twice, and the largest node took 120 and 126 MiB, against 116 and 123.

Two seeds with `-transactions` exceeded the timeout for progress. Both had a credit of 200 bytes and a round trip of 146 ms, so a follower replayed about three entries per round trip.
The first also showed that repeated entries held their credit until the next heartbeat's sync, which is fixed. After that fix, 1,200 seeds with those parameters passed, but the rate of the second was limited by the round trip alone, so such a seed can still fail.
