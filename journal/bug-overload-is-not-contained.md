# Overload is not contained (open)

The fault suite, the benchmarks and the audit found these cases. None is fixed.

| Case | Cause | Test |
|---|---|---|
| [Reads time out](hedging.md) instead of being refused | A read that the leaseholder refuses is retried while a follower answers `not_closed`. Failing it at once had failed 3,850 reads beside one slow node | `TestKnownIssueOverloadedReadsRetryUntilTheirTimeout` |
| [Stalled clients](client-limits.md#what-remains) get large requests of others refused | Each takes a third of the free memory, until the sweep closes it | `TestKnownIssueStalledClientsGetLargeRequestsRefused` |
| A flood of small writes gets others refused | The store's limit does not know the clients, and at 1 GiB one connection's share exceeds it | `TestKnownIssueWriteFloodGetsOtherClientsRefused` |
| `ascending-load` has writes refused | A connection beyond its share is refused, not paused, and the client does not retry `overloaded` | `TestKnownIssueBulkWritersAreRefusedInsteadOfSlowed` |

`ascending-load` had been lowered from 32 writers to 8 after it failed. With 32 again, 701,158 of 2 M writes were refused, in one run on 32 cores at a load average of 40 to 80.
The share refused the first, and the limits on the heap and on the store's queue refused others. So a larger share would not be enough. The scenario is now expected to fail, and `ascending-light` has the 8 writers.
`ascending-local`, with 8 writers, had writes refused by the limit on the heap in four of five runs on that machine, and in one of four with 697212c. It is not marked, and fails when that happens.

Later runs, one at a time, did not repeat that: 5ae0a7e passed seven of seven, and 7416493 three of three. They show no regression. Memory counts as short from 117 MiB of a heap of 134.
The fullest node needed a median of 94 to 105 MiB with 5ae0a7e, and 107 to 109 with 697212c. In most runs it was short dozens of times, for up to 0.21 s; writes are refused after 0.5 s.
At those times write buffers held 33 MB, twice what the memory plan assumes, retry records 16, outgoing snapshots 13 and the log 9. A slow disk probably prolongs the shortages, but that was not tested.

## Not reproduced

| Case | Attempt |
|---|---|
| [A failover takes 4 to 14 s](fault-tests.md#results) | The simulation, with 3 and 6 nodes, round trips of 146 ms and five seeds each. After a crash, isolation or disk stall of the system leader, and a crash or stall of a leaseholder, every range took a write and a strong read within 3.75 s. After a restart beside a dead node, it did so within 3 s. The long figures are maxima of hundreds of overlapping faults on real processes |
| [Recovery from stalled disks takes over 30 s](memory-under-faults.md#what-remains) | In the same setups, with 12 ranges, it took at most 1.5 s after all disks had stalled for 10 s. The run that showed it had 83,000 ranges and lacked CPU time, which the simulation does not model |
| [Writes are refused after the bulk load of `dense`](background-pacing.md#what-is-left) | Not run: it needs 32 idle cores. The limit that refused them is unknown, so there is nothing to script |
| [A slow follower sustains an overload](overload.md#options) | Not run. It needs a follower with a low rate but no degradation; the simulation's stores take no time per write |
