# An inherited uncertainty ends the bounded reads of new clients without a system majority (open)

**Found by** an independent tester (a model). Case: `failover-ends-bounded-reads-of-new-clients`. A regression of [an earlier fix](new-leader-lag-adds-to-staleness.md), which ended a wrong answer.

**How it shows.** The system leader changes, and within seconds two of three nodes die. Each new Go client gets `staleness cannot be measured` for a `MaxStaleness` of an hour, through the end of the run of 30 s. Existing clients and HTTP worked, and `tidemark get` failed in 1 of 8 runs.

| Before the loss | With that fix | Commit 58f9dc29 | 20 to 25 s before the loss |
|---|---|---|---|
| One handover, with round trips of 500 ms | 4 of 4 runs | 0 of 3 | 0 of 3 |
| All processes restart with wall clocks 350 ms ahead | 5 of 5 | 0 of 4 | 0 of 2 |
| Six kills, with round trips of 300 ms | 3 of 3 | 0 of 2 | Not run |

**Cause.** Only the leader's `Keeper` reduces the inherited uncertainty. A node without further samples keeps it, and adds about 120 ms of drift. Above 500 ms, `GetForwardedReading` sets `MayLag` until the next sample. `NewKeeper` also inherits a forward step of the wall clock as lag.

**Fix left to try.** None was attempted. A pong could carry the node's uncertainty, so that a client advances its timestamp by the excess, as the node does for its own reads.
Or a node could reduce the inherited part itself. That needs a proof that the time converges without a leader.

**Test.** `TestKnownIssueInheritedUncertaintyOutlastsTheSystemMajority`, for the forwarded reading after one handover with round trips of 400 ms. Without the handover, that reading has no `MayLag`.
