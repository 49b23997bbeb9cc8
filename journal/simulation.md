# The deterministic simulation

**Problem.** The store, the system group and the planner were written separately, and the store had never run. Splits, snapshots,
replica changes and progress had been checked only on paper. A follower that is wrong once is a wrong report.

## Design

**The oracle.** Three ways to learn the true history were considered; only the last was built.

- Client histories with a linearizability checker see only sampled reads, and cannot decide ambiguous writes.
- Decoding the Raft logs needs a second state machine, or shares the first one's bugs.
- Watching the engines: a node writes a version only when it applies a committed entry, so the first appearance of a version on any
  node is its commit. Values are unique, so a version names its call. No outcome is ambiguous, and linearizability becomes one
  comparison: a strong read must cover whatever had committed when it began.

The invariant then splits in two. *Now:* each published view agrees with the model from its threshold to its closed timestamp.
*Ever later:* each commit is above every timestamp ever closed for its key. Each process caches, per key, the interval in which its
engine is known to be right, so a check is a few comparisons per key. It runs after each step and before and after each commit,
for 8% of the CPU.

**Concurrent reads without threads.** A read calls back into the event loop from inside the engine's `NewIterator`, and stays there until
its store deletes something. In 8,000 seeds, 60,355 reads overlapped a deletion and 14,753 were refused after opening storage.

**Subsets of faults.** Each seed omits 0, 50 or 75% of the kinds of fault, since constant crashes would hide what needs a long quiet
leadership. This was not compared with using all faults always.

**Progress before writes.** After healing, no write is sent until the cluster is at rest. Bugs 3, 5, 10 and 12 are ranges or replicas that are stuck while idle.

**Cost.** 39 ms of CPU per seed in a profile of 400 seeds, 50 ms with ten workers on a busy machine. The profile is flat: the store's
`Process` 27%, the system group's 18%, allocation 22%.

## Bugs

Frequencies are failing seeds out of those run when the bug was found. One bug gave wrong answers (4), one acknowledged too early (9), and two lost data or a copy of it (13, 21).

| | Bug | Found by | Fix |
|---|---|---|---|
| 1 | No range ever held a pre-vote: `RawNode.Step` refuses `MsgHup` | Progress, most seeds | Call `Campaign` |
| 2 | After a lost reply and a log compaction, the leader offered a snapshot forever to a follower that did not need it | Progress, 5 of 500 | A heartbeat reply acknowledges what both have applied |
| 3 | A lease change never reached the directory: its leader crashed, and the new holder got it by snapshot | Progress, 1 of 500 | Publish whenever a node starts to serve |
| 4 | After a failed sync, views froze but the stream that they follow kept rising, until the process exited | P3, 1 of 3,000 | Receive no update after a fatal error |
| 5 | A follower that had committed early looked up to date, so its lost acknowledgement was never repeated | Progress, 1 of 3,000 | Heartbeats go on until the leader has applied too |
| 6 | A leaseholder whose heartbeats arrived, but whose replies did not, kept leases that it could not use | Availability, 12 of 3,000 | Step down after 2 s without liveness while a peer has it |
| 7 | A removed voter deleted itself while the others, whose commit index was not durable, still needed its vote | Progress, 1 of 8,000 | Demote to a learner first |
| 8 | A leader elected just before its demotion kept leading as a learner (caused by fix 7) | Progress, 44 of 20,000 | `StepDownOnRemoval` |
| 9 | A follower that skipped a split by snapshot counted as having applied the writes to the right half | P1, 2 of 20,000 | Such writes get `outcome_unknown` |
| 10 | Replacing a voter that was only partitioned went through two voters, and one lost disk then stopped the range for good | Progress, 1 of 20,000 | Joint configurations |
| 11 | System group: a restarted voter with an outdated configuration waited forever for disk checks from former members | Progress, 1 of 20,000 | Witnesses report the current voters |
| 12 | A removed replica that believed that it led never found out, once all members that it knew had left too | Orphan check, 1 of 12,000 | A leader that commits nothing asks the directory |
| 13 | Snapshots of a left half erased a committed split from all logs but one. The only copy of the right half was then decommissioned, because the directory had not heard of it | Progress, 1 of 12,000 | A snapshot names its recent splits, and a follower that has such an entry applies it first. A live node is removed only once it reports no replicas |
| 14 | System group: a delayed heartbeat of a replaced node revived it, and repair waited for the dead node timeout | Progress, 1 of 20,000 | Such a heartbeat no longer does |
| 15 | Raft adopted a snapshot's configuration while an older change was waiting for its sync, and then applied that on top | Panic, 2 of 30,000 | Refuse the snapshot meanwhile |
| 16 | A demoted voter with the longest log refused every candidate and could not campaign, and the others did not know that the demotion was committed | Progress, 2 of 100,000 | A refused pre-vote carries the applied index and term |
| 17 | An old disk that ran cut off kept syncing for heartbeats, passed its recorded counter, and was accepted after the next restart | Old disk check, 1 of 100,000 | One sync per process until a heartbeat applies. As many restarts as missing syncs would still pass |
| 18 | System group: as 10 | Progress, 1 of 100,000 | Remove first only a voter whose disk is known to be lost; superseded by 20 |
| 19 | System group: two voters of the same rank split the vote for over a minute | Progress, 1 of 100,000 | Wider jitter after a failed election |
| 20 | System group: as 7. A restarted voter fell back to a configuration whose other voters had left or been lost | Progress, 1 of 45,000; 2 of 150,000 after a first fix | Joint configurations, demotion before removal, and fix 16 |
| 21 | As 13, by removal: a replica that left the range with a committed split unapplied deleted its copy of the right half | Reasoning, then a scenario | A removal notice names the recent splits. With unapplied entries, other evidence of removal only makes the replica ask for a notice |
| 22 | As 16, mirrored: a *promoted* replica had the longest log and did not know that it votes, and the leader's disk was lost. Ranges, and the system group after fix 20 | Reasoning, then a scenario | A pre-vote request carries the applied index and term too |
| 23 | A delayed snapshot from before a split let the split create a destroyed right replica again, without its log or vote | Panic, 1 of 1,000,000 | The split checks the tombstone, and deletes the right half instead |
| 24 | System group: a node removed before its first heartbeat was still awaited, so a new group never finished forming | Progress, 2 of 1,000,000 | A removed node is not awaited |
| 25 | Entries that committed during a snapshot transfer were compacted, which forced another snapshot | Progress, 1 of 1,000,000 | Retain them until the follower has applied them, within twice the budget plus the range's size |
| 26 | A deposed leader ignored the only survivor's pre-votes. The nodes of its old descriptor were live, but their replicas had been replaced, so nobody told it the new term | Progress, 1 of 1,000,000 | A pre-vote whose applied term is later than the recipient's term is not ignored |
| 27 | System group: as 19. A candidate that a majority rejects becomes a follower, so its failure was not counted, and the jitter stayed narrow for over a minute | Progress, 1 of 1,000,000 | Count every candidacy that ends without a leader |
| 28 | As 25. The retained entries were limited by the size of the range's data, but a snapshot also holds a minute of request records | Progress, 1 of 1,000,000 | The limit counts the records |
| 29 | A leader in a joint configuration reached only the incoming voter. It had no quorum, and that voter ignored the candidates that needed its vote | Availability, 1 of 240,000 with the new partial isolation | A leader without a quorum steps down if it reaches another voter |
| 30 | Raft never sees a snapshot that creates a replica, so it sent that replica nothing until the next heartbeat. Meanwhile the replica was promoted and its entries were compacted, so it needed a second snapshot | Progress, 2 of 1,020,000 | The replica's report of its applied index resumes replication |
| 31 | A successor committed its first entry and failed before it took the lease. The old holder's one heartbeat was lost, so it kept an idle range in its old term. Reads were right; its next write would have started an election | Progress, 1 of 1,000,000 | A follower that stays ahead of the announced index probes the announcer |
| 32 | The one replica that had applied a split lost its disk. A second had the entry but not its commit, and the third had only the right half, from a snapshot. Each refused the other's snapshot as overlapping, forever | Progress, 1 of 1,000,000 | A snapshot offer of the right half commits the logged split that names its range ID |
| 33 | System group: a leader whose samples of other clocks had expired took its own, 2 hours fast, for the median. It then accepted its own heartbeat, and writes stopped until true time would reach that expiration | Progress, 1 of 550,000 | Without a sample, only a sole voter updates its estimate |

**Swapping a voter (7, 10).** Three orders were built. *Promote, then remove* goes through four voters; if the old one is dead, the quorum
needs the new one, and a test on real processes that lost that one too stopped a range. *Remove a dead voter, then promote* goes through two, and is
bug 10 when the voter was not really dead. A joint configuration survives both, in the same number of entries as promoting and demoting separately.

**A wrong proof (13).** The first fix named only the last split. The argument: the entry of a later split carries the earlier one's commit index
to a majority. But that majority may include a follower that skipped the earlier split by snapshot. 70,000 further seeds passed. Then the simulation
began to aim faults at the moment after a descriptor changes, and lost a right half again within 30,000. Snapshots now name the last 32 splits.
Removal had the same hole (21), which no random seed has reached: the scenario lost the copy on its first run.

**Narrowing is not fixing (20).** The first fix synced the commit index of a change at once. Both later failures needed no unsynced record:
the removed voter learned of the commit and deleted itself, the leader's disk was lost, and the other two had never been told.
The system group now changes all its voters in one joint configuration, which also takes a new group from one voter to three without passing through two.
The leader counts a change as finished only once a later entry has committed, since that entry carries the commit index to a majority.
The extra sync is gone. A test loses each disk after each step of a swap, with each node in turn as the only one that the leader still reaches.

After fixes 20 to 22, 370,000 new seeds (2,690 simulated hours) passed. At 2 failures in 150,000, five were expected without them.

| Commit | New seeds | Wrong answers | Other failures |
|---|---|---|---|
| ccee5d2 | 1,002,000 | 0 | 4: bugs 23 to 25 |
| 3c2e244 | 1,000,800 | 0 | 1: bug 26 |
| 6e3a3ee | 1,000,800 | 0 | 2: bugs 27 and 28 |
| 6a033b3 | 200,000 | 0 | 0 |
| 057199e | 100,000 | 0 | 0 |
| With relays, and a fault that leaves a node only the system leader: a working copy, b25d767, a883609 | 30,000, 80,000, 60,000 | 0 | 0 |
| 09c0029 | 70,000 | 0 | 1: bug 29 |
| 28f0eea | 1,070,000 | 0 | 2: bug 30 |
| e289b9f | 1,010,000 | 0 | 1: bug 31 |
| 6cb58bb | 1,000,000 | 0 | 1: bug 32 |
| e09e803 | 450,000 | 0 | 0 |
| ec1afad | 550,000 | 0 | 1: bug 33 |
| 8bdba98 | 1,000,000 | 0 | 0 |
| a27515c, whose simulated code is that of e965d22 | 1,000,000 | 0 | 0 |
| 1130726, whose simulated code is that of 29656e1 | 1,000,000 | 0 | 0 |
| c5f1206 | 1,000,000 | 0 | 0 |

**The price of a snapshot (28).** In seed 35626304 at 6e3a3ee, a follower advanced in steps 23 s apart. Logging each transfer and compaction showed a range with 126 bytes of data
and 26,532 bytes of state and request records, so 134 round trips per snapshot. Fix 25 dropped 192 bytes of log because that seemed to cost more than another snapshot.
With the records counted from index 2057 on, which keeps the seed's execution until then, the cluster is at rest 46 s after the faults.

**Random loss did not find 22.** 300 seeds with 40% loss around the promotion passed without the fix, so that test was replaced by a scripted one.

## Failures that changed the simulation

Each was checked afterwards by a separately instructed model that had not made the change. The limits that remain are in docs/guarantees.md.

- *An old disk went undetected and lost a write* (1 of 20,000). One node had been partitioned since before the copy, and the only witness was
  down. The restored node and the lagging one were a majority. Waiting for every voter would prevent that, and would also stop a three-node
  cluster from restarting with one node down. The simulation restores a copy only after every node could see it overtaken.
  **Check:** the test was right and the loss is real; this is a chosen limit. The replacement is weaker than it must be, since it also skips copies that only some nodes saw overtaken.
- *One fast clock left a range unwritable for 31 minutes* (1 of 40,000). It belonged to the sole voter of a system group that was still forming, which
  restarted and accepted its own heartbeat before it had heard any other clock. A sole voter that hears nobody cannot tell.
  Runs that demand recovery from one bad clock now wait for three voters.
  **Check:** a real limit of availability, which only docs/testing.md stated. Other runs still step that clock, under all safety checks.
- *A replica was still behind after a minute* (3 of 100,000). Its snapshot was advancing, at 200 bytes per round trip. Long runs now use ten times larger chunks.
  **Check:** the test was wrong: its own parameters made the timeout unreachable. No check or timeout changed, and long runs still send many chunks.
- *A lost disk stopped a range, or the system group* (2 of 100,000). Each had just grown from two voters to three, and only the lost node knew.
  Disks were then lost only in a cluster that had had three voters for a second.
  **Check:** right for a range in a two-node cluster, wrong for the system group, which never needed two voters. It also took lost disks, old disks and
  decommissions out of 30% of the phases without a single bad clock. With fix 20 the wait is gone, and those phases spare only the first member's disk.
- *The leaseholder is not a voter.* During a snapshot, a view briefly has the new descriptor and the old lease hint. The check was dropped for a unit test.
  **Check:** the check was wrong, and its replacement weaker. It is back, on the newest descriptor and lease of all views.
- *The system group lost its quorum under a lasting fault.* The fault came while the group was still replacing a lost voter, which makes two failures.
  Recovery now includes the system group's. **Check:** the test was wrong, and the replacement demands more. It now also demands that no change is unfinished.
- *A decommission was refused*, and for a while the simulated operator accepted that. **Check:** already undone; it asks only for what must succeed, and insists.

## Mutations

Overlays keep the product free of switches. The random seeds catch most mutations within the first 60 seeds; the slowest took 554 (creating a
destroyed replica again). Scripted scenarios cover what needs several coincidences, such as a paused leaseholder whose clock is also set back.

Reading *why* each test failed mattered. One mutation failed on an index out of range that it had caused by accident, and another on bug 11, which
its changed timing had reached. The command therefore prints each failure, and first runs each test without the mutation.

Which seeds catch a mutation changes with the protocol code. After fix 20, none of the 1,500 caught a new leader that serves before its first entry applies; it now has a scenario.
So do five mutations whose first failing seed was between 75 and 520, since 1,500 seeds miss a defect that shows in one of 500 with a probability of 5%.
The test of bug 27 replayed one seed. It now answers a candidate's requests itself, and measures the spread of its timeouts. On 28f0eea, all 119 mutations were caught.

## Seeds that fail at 72109ba

Seven of 200,000 seeds failed. The first is fixed; the others are not diagnosed, and may be faults of the product or of the checks.

| Seed | Failure | What precedes it |
|---|---|---|
| 94034500 | A nil pointer when a witness check passes | The sender of a deferred message was no longer a peer |
| 94014406 | A node collects history younger than the retention | The cluster time steps forward by 2.8 hours, and some nodes learn of it later |
| 94002588, 94032436, 97041048 | A node collects history that is held | `recover` |
| 91009887 | A node's time lags by 4.3 s more than is allowed | It has just resumed from a suspension of 4.7 s |
| 90042950 | The same, by 0.5 s | A restart of all nodes, and a suspension |
