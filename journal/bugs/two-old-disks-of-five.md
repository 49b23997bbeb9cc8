# Two old disks among five voters lost a committed entry

**Found by** the [model of exclusion certificates](../exclusion-certificates.md#the-model), in executions without a certificate. The simulation then showed the first on the real code, in an expanded range.
Its random seeds had not, because they restore one disk at a time.

L leads, Z acknowledges an entry, and H is the third member of its quorum. L and Z then boot on disks without it, which are recent enough for the system group to accept. H keeps its disk, so the entry must survive.

| How Z missed H's log | Result |
|---|---|
| H answered Z before the entry arrived. L then committed it with Z's old acknowledgement | Z and the other two voters elect a leader, who overwrites the committed entry |
| Z's disk excludes H, whose epoch has ended. L does not, and replicates to H | The same. All three can have applied the entry, so the write can have been acknowledged |
| Z had L's report with the entry. L rebooted, and its next report replaced that one | The same |

In each, Z counted an answer of L that L's own check had not corrected yet. With three voters that is harmless: L and Z were the whole quorum, so either the third voter has nothing, or it has answered both.
A replica swap has four voters during its joint configuration, so released versions have this too, for that moment.

## The fix

An answer says how far the verifier's own check is. With over three voters, it is *final* once the verifier has all its own reports, and it then includes their highest term and log end.
Z awaits a final answer, and no provisional one replaces it. L asked H after its reboot, and so after the commit. If L's disk excludes H too, that disk has everything that L exchanged with H.

- Provisional answers suffice for "has all its reports", so nodes that restart together do not wait for each other. They need one more round of requests.
- Only the ends of the verifiers' own logs are relayed. A relayed one could circulate among three waiting replicas after its log had lost it.
- A second round of requests instead would have fixed only the first row.

The price is that Z now waits while a rebooted L waits for a further voter, even if Z's own disk excludes that voter.

## Independent test

An independent tester (a model) reproduced the two cases that the first fix had left, and found three more. The rule now lives in `restartcheck.Bounds`, which ranges and the system group share.

| Case | Shown by | Fix |
|---|---|---|
| The system group counted any answer | A scripted test: two members applied different entries at one index | Its reports have the status too. The previous release ignores those fields, so they need no cluster version, and protect the group once all its voters run this release |
| L's old disk lacks the replica, so its empty answer was final | The simulation, with a copy from before a split, and the scripted test of the system group | L asks the voters that the request names, and relays their answers. In the system group, a probe creates the empty replica, whose check does that |
| The check had learned that a swap was over, and so counted three voters | The model | It counts every voter that it has known. A verifier always relays, and the requester decides whether it needs that |
| A learner took the answer of another old disk as proof that it was never promoted | The model, after the learner's shorter wait was added to it | A verifier with a check may have promoted it |
| The leader was removed | The model, with one old disk | [Its own entry](removed-verifier.md) |

A verifier without its replica has no exclusion that counts. So Z waits for a dead voter in that case, and names it, as a replica that a snapshot creates does.

## What remains

Both have a test in the model that is expected to fail.

- Before cluster version 9, a range's answers have no status: the previous release rejects an envelope with further bytes. Its ranges have over three voters only during a swap.
  Asking twice needs no status, but cannot tell a delayed first answer from the second, and leaves the second row.
- L and Z commit a promotion without the third voter, and then an entry with the promoted H. Both boot on disks from before the promotion, and the directory has not listed it yet. Nobody asks H.
  That is [fixed for ranges](forgotten-promotion.md), and cannot be for the system group.
