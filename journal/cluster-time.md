# Cluster time

## The problem

Timestamps came from each node's wall clock, and the system leader refused heartbeats that were ahead of the median. Four scripts on real processes broke that:

| Fault | Result |
|---|---|
| All clocks +15 min for 40 s | History one minute old was collected. Writes stopped for 15 minutes, also after a restart |
| Three of nine clocks +5 min for 3 s | A new leader took the median of the first three clocks that it heard. Writes committed 5 minutes ahead, and 3 s reads omitted them |
| One region +5 s | Its two system members handed the leadership back and forth, and no heartbeat applied |
| One gateway -60 s | It answered `staleness=3s` with data 63 s old, while it reported its clock as wrong |

The simulation had steps, but after them it declared the fastest clock the true one, and it checked retention against timestamps. So it could see none of this.

## The design

The leader's `Timekeeper` keeps one time on its monotonic clock. It stamps expirations itself, so no heartbeat is refused for a clock, and each answer
is a round trip that synchronizes the node. The clock checks between peers, the leader's handover for a wrong clock, and the planner's flag are gone.

Forward steps cannot be avoided: after a downtime or a sleep, only wall clocks know the time of day. So steps are made harmless, and then rare.

- **Harmless to retention.** Each node logs (uptime, cluster time) pairs, thinned to 1/64 of their age, and saves them every minute.
- **Harmless to staleness.** Each answer promises that no step comes within 3 s. A step only affects writes after it, so a copy of the time stays good for a staleness D until D after its promise ends.
- **Rare.** A node reports a step of its wall clock only once it has lasted a minute, and the leader needs a majority of all nodes, not of those that it hears.
  A new process has nothing to compare with, so a restarted cluster follows the wall clocks at once.

## Options that were rejected

These were rejected on paper, by counterexample. None was built.

| Option | Why not |
|---|---|
| Every message carries its sender's time, and receivers take the maximum | A message that is delayed by as long as the step looks prompt, so a reader cannot tell that it has missed one. And a cut-off node that has drifted would step the whole cluster when it returns |
| Refuse staleness reads as soon as the node is not live | Sound without any notice, but 3 s reads would end 3 s into an outage of the system group, not 6 s |
| A replicated list of steps, subtracted from timestamp differences | A leader can step, answer and fail before the entry commits. The local log needs to know nothing about steps |
| Resume above the last expiration after every restart | A quick restart with correct clocks would leave the time up to 6 s ahead, for five minutes. It is done only when the wall clocks are behind the last heartbeat |
| An idle client waits for a pong before it chooses a timestamp | A round trip for every sparse read. Instead the ping precedes the read, and the reply is discarded if the pong has corrected the clock |
| Use `--max-clock-offset` as the tolerance of a sample | With a bound below the one-way delay, no remote node would ever be synchronized |

## What remains

No monotonic clock runs while all nodes are down, or in a paused virtual machine. [Clocks](../docs/clocks.md#staleness) says what follows.
A majority that stays ahead for over a minute is indistinguishable from a sleep, so it moves the time for good; the slew of 2% takes 50 times the step to undo that.
A faster slew would be an error of the same size in every staleness.

## Tests

The oracle compares every node's reading and collection threshold with real time every 50 ms. Scenarios that used a fast wall clock to test the lease rules
passed unchanged afterwards, and tested nothing. They now skew the node's copy of the cluster time, and so does a random fault.

The simulation found one bug, in 1 of 30,000 seeds. The leader stepped by 1.7 s, its own store wrote above the step within its old expiration, and it crashed.
The next leader continued the old time, so that write stayed hidden. A step now takes effect only once a heartbeat that includes it has committed.

More wrong answers came from further seeds, from reading the oracle's excuses, and from the audit:

| Case | Fix |
|---|---|
| A node missed a step of 1 s, and led after both others had restarted. Elapsed time had carried its clock past the last heartbeat, so it set the time back (2 of 30,000 seeds) | A clock continues the time only if its notice covers the last committed heartbeat. Any other is only a lower bound |
| That fix let a delayed report set such a leader's own time back (2 of 45,000 seeds) | Its own time is a lower bound too |
| A restarted leader started 1.8 s behind, at the only running node's delayed report (1 of 170,000 seeds) | It waits a second for a later report if any wall clock is ahead of that one. Two delayed reports in a row would still set it back until the next prompt one |
| A first sample that a pause had delayed by 1 s confirmed a clock that was 750 ms behind, because the initial guess of the round trip counted as measured (1 of 30,000 seeds) | Only a measured round trip narrows a sample's bounds |
| A majority restarted on fast clocks while another node was cut off. The new time was a step without notice, which the oracle excused | The start waits for all nodes, or for one TTL. Only slow clocks are still excused |
| A suspended node resumed with its old notice, and set a client back by 6 s, although the client's own clock had run | A client accepts an earlier time only after its notice has been renewed |
| A node restarted with a slow clock and no majority counted from a time saved up to a minute earlier, and answered `max_staleness=3s` with data 22 s old | It counts from its highest closed timestamp |

## Price

Three nodes in three simulated regions, on a machine that was shared and busy.

| Measurement | Before | After |
|---|---|---|
| From the restart of all nodes, after 4 s down, to the first write (three runs) | 1.45, 1.52, 1.54 s | 1.12, 1.42, 1.47 s |
| Reading the time for a write | 100 ns | 52 ns |
| Reading the time for a stale read on a gateway | 100 ns | 6 ns, and as much again for the check of the reply |
| Messages | | None added. A heartbeat and its answer grow by about 55 bytes together |

With all wall clocks an hour ahead for good, the time stepped after 63.4 s. Of 487 writes and 8,877 reads at 3 s, none failed and none missed a write.
The longest write took 410 ms and the longest read 152 ms, and history from before the step stayed readable.

A cluster that restarts while a node stays down starts up to 3 s later. History is kept about 5% longer.

## The last failing seeds

Six seeds of 150,000 failed at bd438db, and I assumed that the product was wrong in each. It was in four. A [stricter check](test-strictness.md#the-check-of-staleness) then found three further faults.

| Seed | Cause | Fix |
|---|---|---|
| 21011430 | A resumed machine won the election, and continued its own time, which had stopped | A new leader takes the highest time that has missed no step |
| 71209403 | A restart on fast clocks waited for all nodes but the removed ones. One of those still ran, on its notice, and missed writes that were 2.7 hours ahead | The start waits for every node whose expiration is above the last heartbeat. So it no longer waits for a node that was down before |
| The same, on paper | A Go client holds a notice too, and no start waits for it | A node that answers without a time ends the client's notice |
| 70713944 | A suspended node's next sample took 2.7 s, and confirmed its clock because the era was the same | A clock that a sample of its own era finds over 500 ms behind starts over, like a new one |
| 70715070 | The leader and the only other node with a time had both been suspended, and a restarted node followed the leader | None is possible. The check had excused 3 s after the suspension, not the lag that it caused |
| 24000695 | The simulation put a second skew on the rest of a first, beyond what its tolerance assumed | The check counts each skew |
| 71202305, 70602155 | Not the time; see [old disks](old-disks.md#a-recent-copy) | |
| New | Wall clocks moved on while a step was being committed. The answer to the first heartbeat renewed the notice, and the next one stepped again by 3.2 s. A withdrawn step could do the same | A step is final once it is due |
| New | A new leader had started the time, and then took a late answer of its predecessor, which set it back | A leader ignores the answers to its earlier requests |
| New | A resumed node ignored its samples while a step was announced, because their notice was shorter than its own. It stayed live and 4.3 s behind | A sample that finds the clock stopped counts whatever its notice |

A restarted leader had taken the time from one-way reports, whose delay it could not know, and waited a second if one looked late. Its replies now carry how long it has led,
and a report returns that, which bounds its delay. A report that may be over 500 ms late is moved forward, and counts only after a TTL. The wait and its constant are gone.

The changed timing made a test fail in which the leader receives nothing. It failed in 3 of 150 seeds before the change too: the leader went on sending for 1 s, and only then did
the election timeout start, so other nodes lost their epochs. The leader now steps down after one election timeout, and 400 seeds pass.
