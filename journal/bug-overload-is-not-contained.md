# Overload is not contained (open)

The fault suite, the benchmarks and the audit found several cases. These have their own files: [floods](bug-flood-refuses-other-clients.md), [bulk writers](bug-bulk-writers-refused.md),
[refused reads](bug-overloaded-reads-time-out.md), [very slow nodes](bug-slow-node-queues-until-timeout.md) and [stalled clients](bug-stalled-clients-refuse-others.md).

## Not reproduced

| Case | Attempt |
|---|---|
| [A failover takes 4 to 14 s](fault-tests.md#results) | The simulation, with 3 and 6 nodes, round trips of 146 ms and five seeds each. After a crash, isolation or disk stall of the system leader, and a crash or stall of a leaseholder, every range took a write and a strong read within 3.75 s. After a restart beside a dead node, it did so within 3 s. The long figures are maxima of hundreds of overlapping faults on real processes |
| [Recovery from stalled disks takes over 30 s](memory-under-faults.md#what-remains) | In the same setups, with 12 ranges, it took at most 1.5 s after all disks had stalled for 10 s. The run that showed it had 83,000 ranges and lacked CPU time, which the simulation does not model |
| [Writes are refused after the bulk load of `dense`](background-pacing.md#what-is-left) | Not run: it needs 32 idle cores. The limit that refused them is unknown, so there is nothing to script |
| [A slow follower sustains an overload](overload.md#options) | Not run. It needs a follower with a low rate but no degradation; the simulation's stores take no time per write |
