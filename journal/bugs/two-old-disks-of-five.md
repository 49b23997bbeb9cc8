# Two old disks among five voters can lose a committed entry

**Found by** a model of the restart check, written for exclusion certificates, in executions without a certificate. The simulation then showed the first on the real code, in an expanded range.
Its random seeds had not, because they restore one disk at a time.

L leads, Z acknowledges an entry, and H is the third member of its quorum. L and Z then boot on disks without it, which are recent enough for the system group to accept. H keeps its disk, so the entry must survive.

| How Z missed H's log | Result |
|---|---|
| H answered Z before the entry arrived. L then committed it with Z's old acknowledgement | Z and the other two voters elect a leader, who overwrites the committed entry |
| Z's disk excludes H, whose epoch has ended. L does not, and replicates to H | The same. All three can have applied the entry, so the write can have been acknowledged |
| Z had L's report with the entry. L rebooted, and its next report replaced that one | The same |

In each, Z counted an answer of L that L's own check had not corrected yet. With three voters that is harmless: L and Z were the whole quorum, so either the third voter has nothing, or it has answered both.
A replica swap has four voters during its joint configuration, so released versions have this too, for that moment.

## State

**Not fixed.** The model, the failing scenario and a fix for ranges exist only together with the certificates, which nobody else has tested yet.
In that fix, an answer counts only once the verifier has all its own reports, and relays their highest term and log end.
It does not cover the system group, whose own check also counts any answer, or a verifier whose old disk lacks the replica.
