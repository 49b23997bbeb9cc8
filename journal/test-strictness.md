# Tests that had stopped testing

## The problem

The fixes for old disks, clocks, request IDs and the new storage changed many tests, and each author ran only their own mutations. A review of the diffs of the tests found little.
A run of all mutations found tests that passed without their defence.

| Defence | Why its test passed without it | Repair |
|---|---|---|
| A promoted system voter learns that it votes | A changed delay left that voter with the shortest log instead of the longest | The steps wait for states, and the test asserts its precondition |
| A demoted voter does not block elections | The test restarted all nodes, and witness reports now carry the commit index too | A variant without a restart |
| A follower reports a higher term to a suspended leader | Followers now exclude a node whose epoch has ended, so none answered | One follower is kept from that news |
| A read checks its view again after a collection | Merges collect seconds later than the longest suspension of a random read | A scripted read that is suspended for 30 s |
| A resolved timestamp is above the previous holder's writes | With a cluster time, leaseholders' clocks seldom differ | A write ahead of the clock, then a transfer |
| The floor of request IDs is saved | No checkpoint happened, so the log restored it | The scenario runs with and without checkpoints |
| The retained log counts retry records | Versions now outweighed the records | Failed conditions, which leave records and no versions |

In most rows a new mechanism covered the old one in the test's schedule, and not in general. A test that asserts its own precondition would have failed instead.

The fault suite looked for a set-aside directory under a name that nodes do not use, so it never decommissioned an awaited node that had given up an old disk.

## Excuses in the simulation

A seed whose small cluster had lost node 1 ended with almost no check, whether or not a majority was lost. The prediction of that loss also missed a promotion that was
only in a log, which failed 2 of 40,000 seeds. Such a seed now waits for a full recovery, needs evidence of a lost majority otherwise, and then runs `recover` and demands progress.
That showed one dependency, in 1 of 6,000 seeds: a voter that has missed a split cannot take the right half while the left half has lost its majority. No write is lost by it.
