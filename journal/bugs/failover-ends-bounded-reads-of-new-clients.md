# An inherited uncertainty ended the bounded reads of new clients without a system majority

**Found by** an independent tester (a model). Case: `failover-ends-bounded-reads-of-new-clients`. A regression of [an earlier fix](new-leader-lag-adds-to-staleness.md), which ended a wrong answer.

**How it showed.** The system leader changes, and within seconds two of three nodes die. Each new Go client got `staleness cannot be measured` for a `MaxStaleness` of an hour, through the end of the run of 30 s. Existing clients and HTTP worked, and `tidemark get` failed in 1 of 8 runs.

| Before the loss | With that fix | Commit 58f9dc29 | 20 to 25 s before the loss |
|---|---|---|---|
| One handover, with round trips of 500 ms | 4 of 4 runs | 0 of 3 | 0 of 3 |
| All processes restart with wall clocks 350 ms ahead | 5 of 5 | 0 of 4 | 0 of 2 |
| Six kills, with round trips of 300 ms | 3 of 3 | 0 of 2 | Not run |

**Cause.** Only the leader's `Keeper` reduces the inherited uncertainty. A node without further samples keeps it, and adds about 120 ms of drift. Above 500 ms, `GetForwardedReading` sets `MayLag` until the next sample. `NewKeeper` also inherits a forward step of the wall clock as lag.

**Fix.** After its expiration, a node forwards its time plus the part of its possible lag above 500 ms, without `MayLag`. Its gateway does the same if its last sample was too inaccurate.
The protocol and the clients are unchanged. Until the expiration, nodes refuse as before, so that clients prefer a node with a better clock.

**Why it hides no write.**

- A receiver assumes only that a forwarded time lags by at most 500 ms, plus the drift since its expiration. A time that lags by at most `MaxLag` meets that after an advance by `MaxLag` less 500 ms.
- `MaxLag` still includes the whole inherited part, so the [argument of the earlier fix](new-leader-lag-adds-to-staleness.md) holds unchanged. Nothing assumes that the time converges without a leader.
- `MaxLag` omits a detected suspension, and a lead of the wall clock above 500 ms. In both cases the node refuses as before. It takes all values from one state of its clock, so a new sample cannot vouch for an earlier reading.
- A later time only makes a read more recent, an age larger, and the expiration more distant. No node's own clock takes a forwarded time, so no commit timestamp is affected. A rollback's mark has only the floor and the expiration.

**Cost.** Such reads can be up to 500 ms more recent than their staleness.

**What remains.** New clients are refused until the node's last heartbeat expires, for up to 3 s after the loss of the majority. `TestKnownIssueInheritedUncertaintyRefusesNewClientsUntilTheExpiration` shows that.
So the case's script still failed in 2 of 3 runs with a handover, 3 of 3 with kills, and 0 of 3 with a restart. Each failed for one refusal in the second of the loss, where a run without the fix had 35 through its end.
A node whose possible lag exceeds a second refuses until the majority returns, as does one that restarts after a sample with over 500 ms.

**Tests.** `TestInheritedUncertaintyIsForwardedWithoutTheSystemMajority`, `TestGatewayMeasuresAStalenessFromAnInaccurateLastSample`, and for the limits `TestInaccurateReadingIsForwardedOnlyAfterItsExpiration` and `TestExpiredReadingIsForwardedOnlyWhileItsLagIsBounded`.
