# Exclusion certificates

## The problem

Node Z powers off. X and W go on, X fails 15 s later, and Z boots. Z's disk [may be old](old-disks.md), so its replicas wait for X's report, although two of three voters run.
An independent tester (a model) showed that with nine real processes: 14 of 60 ranges stopped until X returned. With certificates, all ranges took writes 1.8 s after Z's start, in both of two runs.

The logged exclusion covers the other order, in which X fails first. Here X has been running for all of Z's absence, and could have answered in advance.

## Options

| Option | Result |
|---|---|
| Trust a disk that reaches the counter of its last heartbeat | Unsafe in the tester's model: Z and X commit after that heartbeat |
| One certificate per pair of nodes, in the system group. X waits until W has its term and log in all shared ranges, and Z then takes W's answer for X's | The tester's proposal, which its model found safe without terms or replica changes. Not built: see below |
| **One certificate per range, which is X's report itself, in W's memory** | Built. It needs nothing new of the system group, and nothing on a disk |

"All shared ranges" was the obstacle. X cannot list them: on an old disk it may lack a replica that it once shared with Z, and a range that has moved to other nodes leaves nobody to compare with.
One lagging range would also withhold the certificate from all the others. A report per range claims nothing about a range that X does not have.

The price is one message and one receipt per range and holder, once per absence, and that W's restart loses its certificates. X sends them again if it still runs.

## The protocol

A *certificate* is the report (term, end of the log, counted acknowledgement, descriptor version) that its *issuer* X would give its *subject* Z. It names the epoch E that Z has not started.

1. X issues it only while it excludes Z at E. A new process of X excludes every node that is not live.
2. After Z's readmission, X still drops the Raft messages that Z sent in an epoch below E. A new process of X drops those below the epoch that Z had at its start.
3. X's replica has no restart check, and no unapplied replica change.
4. Only the process of Z whose first epoch is E uses it.
5. Z treats it as X's answer: it enters that term, and votes for no shorter log.
6. Z knows an applied descriptor that is at least as new as the certificate's.
7. The verifiers that did answer have no restart check. With Z, they are a quorum of every descriptor that Z's check knows.
8. If the check has learned of a voter's removal, a remaining voter has reported that as applied.

Z uses certificates only after a second without an answer, and after the directory's answer. It uses them for all missing verifiers or for none.

## Assumptions

- **A1.** The system group is correct. Each epoch of a node is started by one process, and a node's view at its first epoch is at least as new as that heartbeat. The logged exclusion needs the same.
- **A2.** One process of a node runs at a time, and no memory snapshot is resumed. Messages can be lost, duplicated and delayed without a limit, also past a restart of either end.
- **A3.** Of the voters that held an entry when it committed, one keeps it until the restart checks that overlap its loss elsewhere have ended. The same holds for the term of an elected leader. No protocol survives less.
- **A4.** The restart check without certificates is correct under A3. For over three voters [it was not](bugs/two-old-disks-of-five.md), and that entry lists what remains.

No clock takes part. A timeout decides only when a certificate is sent or used.

## The proof

Z has *promised* something to V if an earlier process of Z gave V a vote or an acknowledgement, or, as leader, an entry that V may commit early.
Z is safe if its bounds cover every promise that took part in an election or a commit, or still can. The induction is over the checks in the order in which they pass.

**Lemma 1.** *A replica without a check covers every such promise that any process of its node has received.* Raft's term and log position only grow within a process.
A restart either has a boot marker, and has lost nothing, or starts a check. That check has ended, so the replica has applied its bounds, which are safe by the induction and A3.

**Lemma 2.** *X receives no promise of an earlier process of Z after the certificate.* By rule 4 and A1, all those processes had epochs below E.
Until Z starts E, every process of X excludes it (rule 1, A1). Afterwards every process of X drops messages from below E (rule 2).
Snapshots and catch-up streams have no epoch, but they carry only applied entries, and are excluded until the readmission too.

**Lemma 3.** *Every node that has such a promise has answered, is an issuer, is excluded on Z's disk, or has been removed by a change that a remaining voter has reported as applied.*
Rule 8 gives that for a removal that the check knows, and that voter's log has everything that the removed one has committed.
Take the first replica change that committed before Z's reboot, and that its check does not know. A quorum of the last known descriptor committed it. By rule 7 that quorum includes Z or a verifier that has answered.
Such a verifier has no check, so by Lemma 1 it has the change, and has reported it. That is a contradiction. So the quorum is Z with issuers and excluded nodes, and Z was its leader or acknowledged to one of them.
With an excluded node, Z's disk has the change. With an issuer, the exchange preceded the certificate (Lemma 2), so the issuer had the change in its log.
It was applied (rule 3), so Z knows it (rule 6). That is a contradiction too.

**Theorem.** Take a promise to V. If V has answered, it had no check (rule 7), so its report covers the promise by Lemma 1, and it drops Z's earlier messages from then on.
If V is an issuer, the promise preceded the certificate (Lemma 2), which covers it (rule 3, Lemma 1), and Z keeps to that (rule 5). If V is excluded on Z's disk, the disk has it. Lemma 3 covers every other V.

The holder appears nowhere in this. It only carries the certificate, so its disk can have any age, and it need not have X's log. If it lacks that log, Z votes for nobody, and the range waits as before.

**Splits and merges.** A certificate names a range ID and the issuer's replica ID, and a promise belongs to one range's log. Each half of a split therefore needs its own, and X issues one for a new right half within seconds.
If Z's disk lacks the split, the right half that Z creates from the log or a snapshot has its own check, as before. A merge continues the left range's log, and raises its descriptor version.
The model has one range, so only this argument and the simulation cover them.

**Where to attack it.** Lemma 1 rests on the rules that give a created replica a check. Lemma 2 rests on every path from Z to X's Raft state passing the exclusion.
Lemma 3 is argued for one unknown change, and the model has four sequences of changes. A2 is needed for X's own sends: a former process of Z that still ran could commit X's later append early.

## The model

`internal/testing/restartmodel` has terms, votes, logs of five entries, joint changes that take effect when applied, early commit of a delayed append, logged exclusions, and reboots on any earlier state of a disk.
Its certificates never get lost. It omits pre-votes, unsynced entries, lost replicas, and the term that a lost acknowledgement raises.

| Scenario | States | Omitted rules that it detects |
|---|---|---|
| Three voters, two reboots of any nodes | 169,570 | 1 (both halves), 4 (a new epoch, a second reboot), 5 (the log) |
| Two elections, a snapshot at any time | 580,804 | 5 (the term) |
| A delayed append | 484,817 | 2 (both halves) |
| A standby's promotion | 1,074,750 | 6, 7 (the quorum) |
| The same, led by the subject | 1,435,448 | 3 (the unapplied change) |
| Five voters, two old disks | 19,499 | 3 (the check), 7 (the check) |
| The same with logged exclusions | 26,145 | The three rules of [final answers](bugs/two-old-disks-of-five.md) |
| A swap that removes the leader | 13,390 | 8, and its two [counterparts](bugs/removed-verifier.md) |
| The same with two old disks | 5,345 | Counting former voters, and the learner's wait |
| A swap that the directory has not listed | 442,525 | The two rules for a [forgotten promotion](bugs/forgotten-promotion.md) |
| Expansion to five voters | 1,143,716 | None |

Each search is exhaustive only within its scenario's budgets and roles. The last six allow no campaign before the last reboot. With `-early-campaigns`, the three with five voters had 1.5, 4.0 and 2.4 million states, and no violation either.
Random walks let every node do everything, with five reboots, and include the contraction to three voters.
`go test -v` prints a shortened counterexample for each omitted rule. Two that the tester's model could not show:

- **Rule 2.** Z leads, and its append to X is delayed. X issues a certificate. Z boots on a disk without the entry, X readmits it, and the append arrives. X commits it early, while Z and W elect a leader without it.
  A direct answer never had this problem, because the request tells X of the new process. So a Raft message now names its sender's epoch, if that is not its first.
- **Rule 7, the quorum.** X and W both issue certificates, and then replace W by V. Z still runs without an epoch, and commits an entry with V. After its reboot, the two certificates would end its check, and it would vote for X.

My wrong guesses: a breadth-first search of all scenarios at once ran out of 22 GB, so it is depth-first now, and shortens its traces afterwards.
And a delayed append without its commit index let a follower lag two configurations behind, which a random walk reported as a lost entry without any reboot.

## Independent test

An independent tester (a model) read the proof against the code, and extended the model with late answers of the directory, the learner's shorter wait and a swap that removes the leader.

- **Lemma 3 was false.** A [removed leader](bugs/removed-verifier.md) can have committed with an issuer after the certificate. Rule 8 is the fix.
- With that rule, 22 further searches found no violation: swaps, expansions and contractions with one or two old disks, a snapshot at any time and an exclusion. Three of them stopped at 2.5 million states.
- Splits, merges, `recover` and delayed messages gave no counterexample, by argument and in the simulation. Certificates are in memory only, so none outlives a `recover`.
- A node whose heartbeats start an epoch and are never answered does not learn of that epoch. Its peers then drop its Raft messages. Its ranges went on without it, but stopped if a second voter failed meanwhile.
  A peer that has readmitted it now answers a dropped message with that epoch, which the node names from then on. Lemma 2 holds: the epoch has started by then, so by A2 the receiver is no earlier process than its starter.
  The alternative, to drop only the messages of earlier processes, needs each process's first epoch in the system group's stored records.

`BenchmarkCertificateSweep` measures one step of a sweep, which runs every 200 ms for each excluded node, among 250,000 shared ranges. On three cores of an overloaded machine, in three runs:

| Step | Time | Allocations |
|---|---|---|
| It sends 1,024 certificates | 0.8 to 1.1 ms | 2,041 |
| All have receipts | 0.4 to 0.6 ms; before, 0.8 ms in one run | 0; before, 1,020 |

A whole sweep of that many ranges takes 49 s.

## What still waits

- X fails within about 5 s of Z, or before its sweep has reached the range. A sweep visits about 5,000 ranges a second.
- W restarts after X has failed, or Z restarts a second time before it has caught up.
- The system group needs both X and Z, as in a cluster of three, which therefore issues no certificates.

## A dead region that returns while another is down

Certificates cannot end that wait. There, the system voters of two regions have logged their exclusion of the dead one, so that they can reboot without it. Only a commit ends the exclusion, and one region cannot commit alone.

A certificate comes from the node that fails second, for the one that failed first. To replace that exclusion, it would have to come from the dead region, for nodes that had not failed when it last ran. It cannot have excluded them.
Nor does one from the second region help. It would say that this region has nothing that the others lack, but the danger is the reverse:
the returned voter commits with the remaining region, that region is restored from copies that record the exclusion, and it goes on with the second region without the entry.
That is the [proof for a reboot beside a stopped node](bugs/running-majority-waits.md#a-reboot-beside-a-stopped-node): whatever was attested precedes the copy, and is the same in both executions.
Certificates also rest on epochs, so the system group cannot use them for itself.
