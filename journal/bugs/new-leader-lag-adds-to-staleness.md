# The lag of a new system leader adds to the error of a staleness (open)

**Found by** a developer (a model), while reading the cause of [a wrong check](oracle-credits-late-sample-to-leader.md). It was shown only in the simulation, with delayed messages and no injected skew.

**Symptom.** Three nodes reboot while their heartbeats are delayed by 650 to 900 ms in one direction, and the system leader fails.
One node is then 400 to 500 ms ahead. The new leader continues a clock that is about 430 ms behind, and the third node is about 460 ms behind that leader.
Its reads with a staleness can miss writes that are about 1.3 s older, where the manual allows one second and 4%. Without any one of the three delays, the bound holds.

**Cause.** The second is divided between the writer's lead and the reader's lag. Nothing is left for the error that a new leader passes on.
A node that was ahead also keeps its earlier bound on that lead, although the time has fallen, so it does not delay its acknowledgements.
The random seeds miss it because their skews are at most half of the clock bound each.

**Attempts.** Each was run only against the test, and none was kept.

| A new leader | Result |
|---|---|
| Starts no lower than the last committed heartbeat plus the time since its entry arrived | 14 wrong reads remain, of 274 |
| Starts at its clock plus its possible lag | The test passes. By reasoning, a leader that was ahead then adds up to a second to the lag of every reader that has no sample from it yet |
| Stops and steps if its possible lag exceeds 250 ms | The test passes. Up to 250 ms still add to the second, and each such failover stops writes for 3 s |

**Not tried.** The leader's answers could carry the error that it has inherited, for readers to advance their timestamps and writers to delay their acknowledgements by. That needs a cluster version, and a change of the Go client.

**Test.** `TestKnownIssueLagOfANewSystemLeaderAddsToAStaleness`.
