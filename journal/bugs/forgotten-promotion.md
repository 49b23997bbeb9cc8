# Two old disks forgot a promotion, and lost what the new voter had kept

**Found by** the [model](../exclusion-certificates.md#the-model). An independent tester (a model) then showed it on the real code: `TestTwoOldDisksFromBeforeAnUnlistedPromotionKeepAPut` applied two entries at one index.

L and Z commit the promotion of H without the third voter A, and then a write with H. Both boot on disks from before H was added, and the directory has not listed the promotion. All voters that they know answer, and none names H.

## Options

| Option | Result |
|---|---|
| Put each change in the directory before it is proposed | New state in the system group, and a rule for proposals that fail |
| Commit nothing after a promotion until the directory has it | Writes stall for a commit of the system group in each move |
| **Promote only a listed replica, and ask the listed ones** | Built. The lookup overlaps the learner's catch-up. No stored format changes |

## The fix

- A leader promotes a replica only after the directory has returned a descriptor that is at least as new as one with that replica. So a check, which reads the directory, knows every replica that can have been promoted since.
- While the replica and the verifiers that have a check are a quorum, it also asks those learners and non-voters, unless their region is read-only. One rebooted voter of three asks none.
- Such a candidate counts as a fourth voter for [final answers](two-old-disks-of-five.md). Otherwise Z, whose disk excludes H, passes while L still waits for H. The model detects the omission of each of these two rules.
- A candidate's first answer suffices, since only its descriptors matter. So a learner without its snapshot does not make the voters wait for a dead one.
- A node answers that it has destroyed its replica. After each move, a power loss can leave the voters and the directory with a descriptor that still names the removed learner. That answer ends no wait for a voter.

My first version counted only the candidates that it awaited, and so omitted an excluded one. A unit test of the model's second counterexample showed that.

An independent tester (a model) then lost the put with one old disk: L boots on it, and Z is lost and decommissioned. Z gives no answer, so it did not count toward the quorum, and L did not ask H.
A voter that is written off now counts like one with a check, also when a learner decides whether it can have been promoted. `TestOldDiskBesideADecommissionedVoterKeepsAPutAfterAnUnlistedPromotion` failed before.

**Cost.** If a quorum of a range reboots together, it also waits for a learner or standby whose node has just failed or stays down, and it needs another round of requests. A promotion needs the system group, as its assignment does.

## What remains

- **The system group.** Take two executions in which L and Z boot on the same disks, and A has the same log. In one, nothing happened after the copies. In the other, H joined the cluster, was promoted and took a write, and is now unreachable.
  L, Z and A receive the same messages in both. The first is a power loss of two nodes, after which they must continue. So no rule prevents the loss without state outside the group, which the directory is for ranges. A wait for all known nodes would not find H either.
- **H has only logged its promotion.** It cannot be elected then, so its log is ignored like any learner's. L and Z are then a majority of the voters that anyone knows of, and they have lost their disks.
  A wait for H would never end after a power loss in which the promotion has not committed. Only copying a learner's log to a voter would keep those entries, which was not tried.
- **H's region becomes read-only after the promotion.** L and Z then do not ask H. Asking every non-voter would let a read-only region that is down stop a restart of the voters, and no descriptor says which non-voters were added as candidates.
- Before cluster version 9, an answer does not say that its sender has a check.
