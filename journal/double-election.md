# The system group's double election

## The problem

The system group drives etcd/raft with asynchronous storage writes, and sent every message that the library releases early. That includes `MsgVote`.
The library holds back the candidate's vote for itself until the sync, but two of three votes win without it. So a candidate with a slow disk
led a term that was not on its disk, appended entries, lost power, won the same term again, and appended other entries at the same indexes.
Raft takes an equal index and term for an equal entry, so the members diverged, and two nodes got the same block of range IDs.

## The fix

`canPrecedeSync` lists the messages that stay true when their sender loses all unsynced records. Every other type waits.

| Sent before the sync | Why that is safe |
|---|---|
| `MsgApp`, `MsgHeartbeat`, `MsgTimeoutNow` | The leader's term is now durable, so it cannot lead that term again. Its own entries count toward a commit only once synced |
| `MsgPreVote`, `MsgHeartbeatResp` | Neither counts toward an election or a commit |
| Snapshot chunks | They hold applied state, which is committed. Their acknowledgements wait for the sync |

The ranges' driver needed no change. A range has one `Ready` in the pipeline, and all its messages leave after its sync. A `Ready` that changes only
the commit index is not synced, in either driver; the append of a later membership change carries that index in its own synced record.

The price is one more sync per election of the system group, in sequence with the voters' syncs.

## Why a million seeds missed it

The bug needs a sync that outlasts a round trip and begins at a candidacy, both other voters answering, a power loss after the win and before
that sync ends, and a second win before anyone else campaigns. Faults came at random times or after a range's change, never after an election, and a stall
that had begun earlier keeps a member from campaigning. And the oracle saw only the ranges' versions, so a double election had to corrupt a lease or a range ID to be noticed.

Two general additions cover both drivers:

- `oracle.RaftModel` requires one leading process per term, one entry per index and term, and identical applied logs.
- `raftObserver` treats the first message of each type in a term as a transition. A transition may stall the sender's disk, and the power then fails at
  a later transition or after a few round trips. The last messages to some peers are lost with it.

With the bug restored, of 15,000 seeds:

| | Seeds that fail |
|---|---|
| Only the checks | 0 |
| Only the faults | 0 |
| Both | 111, or one in 135. The first was seed 87, and ten were among the 1,500 of `go test` |

I had expected the checks alone to find it now and then. Neither half finds anything without the other.

Since then, a restarted member enters the highest term of the other voters, as a defence against old disks. That masks this bug: 1,500 seeds find nothing
unless the mutation removes both defences, and then four report two leaders, the first at seed 235.

## One driver for both

The second driver is where the bug lived, so I tried the ranges' discipline in the system group: one `Ready` at a time, all messages after its sync.
The system group's leader appends every 100 ms, so it is always syncing, and a commit then takes the leader's sync and a follower's in sequence, each behind the previous one.
The table has the share of time in which nodes held a valid epoch, with three nodes whose syncs all take the given time: five simulated minutes each.

| Sync time in ms | 300 | 400 | 500 | 600 | 700 | 900 |
|---|---|---|---|---|---|---|
| **Asynchronous writes** | 100% | 100% | 100% | 100% | 100% | 100% |
| The ranges' discipline | 100% | 95% | 47% | 7% | 4% | 4% |
| The same, with Raft heartbeats that bypass the sync | 100% | 94% | 60% | 10% | 5% | 4% |

A node without an epoch takes no writes, so slow disks would become an outage. The bypass removed the elections (138 new terms at 900 ms), but not the commit latency,
and failed two tests of a leader whose disk stalls. The ranges cannot take the other discipline either: early commit needs the leader to sync first.
A shared driver would have two modes and share little else, so there are still two, under one oracle.
