# Who leads the system group, and what a new leader waits for

## One ordering

**Problem.** Four rules each chose a successor of their own. [The audit](checks-at-the-new-target.md#the-audit) saw a degraded voter and one with an untrusted clock exchange the leadership four times in a second.

Each voter now has a penalty, whose bits are ordered, and the leader hands over only to a lower value. Every leader computes it from the same heartbeats, so the leadership returns only if a penalty has changed.
The order of clock and health was the open question. The two rejected orders were only argued.

| Order | Result |
|---|---|
| Health before the clock | A leader with a slow disk hands over to a voter that has to step the time, and 3 s reads fail everywhere for 6 s |
| The clock before health | A leader whose answers take over 500 ms can make no other clock trusted, and so leads for as long as its fault lasts |
| Slow answers, then the clock, then health | Chosen. A leader counts as slow if its network or its timers are late by over 250 ms |

## The TTL of the nodes that fail with the leader

Only the previous leader's own TTL counted from its last heartbeat. Two other nodes on its machine got 3 s from the election, hence [writes of 4.9 s](separate-machines.md#450-nodes).
Every member already observed each node's heartbeat counter on each tick. The first observation of a counter is later than its sending, which is all that safety needs.
The full TTL had also given the surviving nodes time to find the new leader. That leader calls them, and a relay takes 1.1 s at most, so they keep 1.5 s. After an outage of the group, all still get 3 s.

The first candidate had been on the failed machine too, which cost 200 ms, and the remaining quorum needed the farthest region. Voters now spread over the hosts of their addresses.

## The wait before a step

After a reboot of all voters, the leader waited 3 s from its election. That wait had two purposes, which are now separate conditions.

- **Safety** needs a TTL since the last granted expiration. Every answered heartbeat is in the new leader's log, so the wait can count from the log's last change, or from the start of the process. It then overlaps the replay, the restart check and the election.
- **Further reports** could show a trusted clock, or outvote wrong wall clocks. They cannot once every voter has reported an untrusted clock, and a majority of all nodes agrees with the chosen time. Otherwise the leader waits as before.

`TestRestartWithAllClocksSetBackHidesNoWrite` then failed by 36 ms. It subtracted 3 s from the clock, and ignored that a node refuses this timestamp, which is 2.5 s or more below the `MinStalenessTimestamp` in both builds.
It had passed because the election took 0.3 s longer than the write followed the last heartbeat. It now applies the floor, as the router does.

## The directory's load

A member opened a directory of 250,000 ranges in 1.4 s of CPU time, because each entry searched the tree three times, and each page was split. Appending whole pages takes 0.35 s, most of it for decoding and the counts.
Saving the pages themselves would be faster still, and would be a new disk format.

## On 27 nodes

Nine loopback addresses of one busy machine had three nodes each, with 15,000 ranges, 3,000 reads and 400 writes a second, and the usual round trips. The two builds alternated.
The leader's three nodes got SIGSTOP. Later all nodes were killed, lost their boot markers and time anchors, and restarted after 9 s. No answer was wrong, and each restart had one leader.

| Seconds | 2d09ae0a | beb4d30b |
|---|---|---|
| Longest write after the leader's host froze | 4.25, 4.68, 4.48 | 3.38, 3.19, 3.37 |
| Longest request of the restart's first second | Failed after 5, 4.7, 4.5 | 4.1, 3.9, 3.9 |

A directory of this size loads at once, so the second row shows only the overlap of the wait. In four other freezes, the new leader took requests after 0.8 to 0.9 s.

## The second leader at 450 nodes

It did not recur with 27 or 60 nodes on one machine. One guess was that the leader stalls while it sends 450 changed records to each of 450 nodes. `BenchmarkGroup` measured 74 ms for its longest step, so that is not the cause by itself.
The timing fits a handover by a degraded leader, which becomes possible with the second heartbeats of the new epochs. That is not confirmed.
A new leader now logs why it campaigned, and a leader logs a tick that is 500 ms late.
