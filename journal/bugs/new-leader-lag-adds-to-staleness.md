# The lag of a new system leader adds to the error of a staleness

**Found by** a developer (a model), while reading the cause of [a wrong check](oracle-credits-late-sample-to-leader.md). It was shown only in the simulation, with delayed messages and no injected skew.

**Symptom.** Three nodes reboot while their heartbeats are delayed by 650 to 900 ms in one direction, and the system leader fails.
One node is then 400 to 500 ms ahead. The new leader continues a clock that is about 430 ms behind, and the third node is about 460 ms behind that leader.
Its reads with a staleness can miss writes that are about 1.3 s older, where the manual allows one second and 4%. Without any one of the three delays, the bound holds.

**Cause.** The second is divided between the writer's lead and the reader's lag. Nothing is left for the error that a new leader passes on.
A node that was ahead also keeps its earlier bound on that lead, although the time has fallen, so it does not delay its acknowledgements.
The random seeds miss it because their skews are at most half of the clock bound each.

**Failed attempts.** Each was run only against the test, and none was kept.

| A new leader | Result |
|---|---|
| Starts no lower than the last committed heartbeat plus the time since its entry arrived | 14 wrong reads remain, of 274 |
| Starts at its clock plus its possible lag | The test passes. By reasoning, a leader that was ahead then adds up to a second to the lag of every reader that has no sample from it yet |
| Stops and steps if its possible lag exceeds 250 ms | The test passes. Up to 250 ms still add to the second, and each such failover stops writes for 3 s |

**Fix.** From cluster version 8 on, a leader's answers carry the uncertainty that its clock had at its predecessors' last grant, in both directions. Each node adds it to that of its sample.
The existing rules then apply: a reader advances its timestamp or refuses, a writer delays its acknowledgement, and a node does not forward a time that may lag by over 500 ms. The clients are unchanged.
The inherited part falls by 2% of the elapsed time. A step ends it.

**Why the bound holds for any number of failovers.** Take a reference time that never jumps between two steps: from the last grant of a leader on, it approaches the next leader's time at up to 2% of that leader's monotonic clock.
Its rate is thus within the 4% by which every uncertainty grows, so a bound from before a failover stays valid. A new leader's clock has such a bound, which includes what all earlier leaders have passed on, and its answers therefore have one too.
No acknowledged write is over 500 ms ahead of the reference, and no read is over 500 ms and 4% of its staleness behind it.

**Cost.** Each failover adds about half a round trip, so failovers that follow faster than that decays add up. Beyond 500 ms, nodes refuse a staleness until it has decayed, and a further failover can cause a step.
The table counts the runs, of five with 12 crashes of the leader each, in which a surviving node had a time that it could not forward. Without the fix there were none. The simulation adds up to a quarter to each round trip.

| Round trip | Time between crashes | Runs | First at crash |
|---|---|---|---|
| 60 ms, 146 ms | 5 s | 0 | |
| 146 ms, 230 ms | 10 s | 0 | |
| 146 ms | 3 s | 5 | 7 to 9 |
| 300 ms | 10 s | 4 | 6 to 8 |
| 300 ms | 20 s | 1, in 3 checks 50 ms apart | 7 |

A leader whose own heartbeats were slow can make other nodes refuse a staleness for several seconds, and nodes with slow heartbeats for longer. While an inherited part remains, a slew can run at half its rate.
A node of an earlier release ignores the new fields, so the bound holds only after `finalize`. The case was not run on real processes.

**Tests.** `TestLagOfANewSystemLeaderHidesNoWrite`, `TestUncertaintyCoversTheErrorsOfAllEarlierLeaders`, `TestInheritedUncertaintyEndsDuringASlew`, and for the cost `TestRepeatedSystemFailoversKeepEveryClockTrusted`.
