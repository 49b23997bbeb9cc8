# The checks at the new target

## The latest checks

| Check | Commit | Result |
|---|---|---|
| 310,000 new seeds, over a quarter with pauses and restores | d9cbf922 | Seed 5208104608 failed, and is not diagnosed |
| 618 mutations | From 3f4b6164 on | "History: a restart forgets the changes that a flush wrote to the base" is missed |
| The 111 scripts, and upgrades from four releases | d74aee47 | Passed |
| A recorder of the promises | 9dc7276f | No violation |
| The fault suite | 560c62f7 | `client-limits` and `light-writes` failed, of 40 scenarios |
| The audit | 9dc7276f | **Failed**, with 261 violations |

## The first checks

Their last change of the product was d1f31238. All runs shared one machine of 32 cores, which mostly lost 40 to 55% of its CPU time to its host.

| Check | Commit | Result |
|---|---|---|
| 59,000 new seeds of the planned 200,000; 15,000 favored pauses and restores | From 846f2e48 on; 15,000 after the last change | Four failed, as listed below. None failed after the last change |
| 604 mutations | From 846f2e48 to 265a2529 | 603 are caught, [eight of them after repairs](test-strictness.md). "A paused leaseholder wakes up and resolves a strong timestamp" is missed, for an unknown reason |
| The independent testers' 111 scripts, five of them adapted to changed interfaces | 5ae98c23 | 110 passed. One found no system leader in its setup, and passed in a second run |
| [The recorder of the promises](promises-at-the-new-target.md), for 8 minutes each | 3a6660b5 and 5ae98c23 | No violation. It had too little CPU time to judge locality and the failover time |
| A rolling upgrade of nine loaded nodes from 846f2e48 | 5ae98c23 | No request failed, and the longest read took 234 ms. Both builds have cluster version 6 |
| The fault suite's scenarios | 26 at 846f2e48, 12 at 3a6660b5 | No wrong answer, after a checker's bug was fixed. `ascending-local`, `client-limits`, `overload` and `overload-pause` missed a bound on time or memory, and so did `transaction-failover` in some runs |
| The audit | 4a63c05f | **Failed** |
| [30 machines and 450 nodes](separate-machines.md) | 846f2e48 | No wrong answer |

## The failed seeds

A seed now costs about eight times as much as before the first release, which is why fewer ran. One in 15,000 failed, so more seeds would probably find more.

| Seed | Cause | Outcome |
|---|---|---|
| 4100401372, with `-pauses-and-restores` | A lagging replica's changes arrived behind later ones in a watch's buffer, which was then out of order. The watch stopped advancing | Fixed: the sort starts at the oldest arrival |
| 4101101669, with `-transactions` | A first recovery cut a copy from before a split into two learners. A second one, after a further loss, kept one half, and did not report a transaction that it thereby divided | Fixed: a range that is recovered from a learner leaves all later transactions unverified |
| 4100700334 | Node 3 lost its disk as one of two system voters. The oracle expected that voter to be node 2 | The oracle was corrected, and another model checked the change |
| 4101304519, at 4a63c05f | A power loss preceded a simulated restore, so only one node had a copy, and the cluster had written it off. `recover` did nothing, and that node never rejoined | [A bug of the simulation](further-seeds.md), which stopped a copy's attempts to rejoin during a restore |

## The audit

One round of 68 faults, with `--rate 300 --seed 2`, had 596 violations.

| Violations | Promise | Cause |
|---|---|---|
| 153 | A stale read misses no older write, and the read mode chooses the timestamp | Every read that was over 0.9 s too old followed one of two suspensions that stopped both clocks. The guarantees assume that this does not happen, and the audit does not excuse it |
| 436 | Requests continue or resume in time | The printed examples had a delay of seconds on the system leader. The others were not classified |
| 5 | A node reports a wrong clock, and keeps its epoch | Five of six clocks were stepped at once. Not traced |
| 2 | An exact staleness is kept | A node that had restarted behind a delay of 2 s read too recently. Its sample of the cluster time probably erred ahead by that round trip |

Its logs also show two system voters that exchanged the leadership four times in a second, one for its clock and the other as degraded. The cluster time then stepped.
