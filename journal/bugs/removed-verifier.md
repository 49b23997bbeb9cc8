# One old disk lost an entry that a removed leader had committed

**Found by** an independent tester (a model) while it read the proof of [exclusion certificates](../exclusion-certificates.md). The model showed it once it had a swap that removes the leader, and a directory that answers late.
No run of the real code has shown it: the leader must commit with an acknowledgement that is older than the whole reboot.

L leads a swap that replaces it by H. Z acknowledges the last entry, and boots on a disk without it. L commits it with H. The directory then tells Z that L is no voter, so Z no longer waits for L, the only verifier of that acknowledgement.
Z relies on H instead, and votes for the lagging A, which still has the old voters. That happens in three ways, of which the first two are in released versions:

- H has answered before it got the entry.
- Z's disk excludes H.
- H has left a certificate from before the entry. So Lemma 3 of the proof was false.

## The fix

A check that learns of a removal needs a remaining voter that has applied it, whose log then has everything that L committed. Usually the same answer brings both, so nothing waits.
Until then exclusions and certificates do not count, nor does an answer to a request from before the check knew of the removal. So each answer repeats the version in its request.

| Option | Why not |
|---|---|
| Always wait for a voter that has applied the removal | After a power loss all may have only logged it, and they elect no leader while they wait |
| Discard all answers at a removal, and ask again | A delayed answer looks like a new one. It also leaves exclusions and certificates |

Ranges need cluster version 9 for it. The system group calls the same functions, with its applied index as the version. Its test delivers prepared answers; none shows the loss there.
