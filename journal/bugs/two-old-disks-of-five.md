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

## What remains

- The system group has five voters and its own check, which also counts any answer. Its confirmation of exclusions should cover the second row. By its code it has the first and the third; no test shows that yet.
- If L's old disk lacks the replica altogether, L has no check, and its empty answer counts as final.
- Before cluster version 9, answers have no status.
