# Writes failed through a distant relay

**Found by** a test of the [relays](gaps-in-relays.md). One link of three nodes had failed, and the third node's network was delayed by 500 ms or more. No write through the gateway succeeded, although the range had a majority.

| Cause | Fix | Test |
|---|---|---|
| Every dial through the relay exceeded its timeout of 1.5 s | A gateway's dial of a node that is down gets 5 s, since no call waits for it | `TestGatewayConnectsThroughARelayThatExceedsTheDialTimeout` |
| The relay learned its target only after the handshake | The target follows the hello at once. The bytes are the same | None of its own |
| A relayed connection was judged by the round trip of the direct link, so each attempt was abandoned after 500 ms | A gateway also allows the shortest round trip of the connection, up to 1.5 s | `TestRelayedConnectionIsJudgedByItsOwnRoundTrip`, `TestWritesSucceedThroughAVeryDistantRelay` |
| If the relay led the system group, its handover timed out just before the successor's vote request arrived. It appended an entry, refused its vote, won the next election, and handed over again, without end | A transfer blocks proposals for 700 ms instead of 600 | `TestDistantRelayHandsOverTheSystemGroup` |

Puts through the gateway, on three processes without TLS; one run each:

| The relay's delay | Before: first, later | After: first, later |
|---|---|---|
| 220 ms | 3.05 s, 0.67 s | 2.09 s, 0.67 s |
| 600 ms | All failed | 4.81 s, 1.81 s |

**Cost.** A failed transfer of the system group blocks heartbeats for 100 ms longer. After a slow answer to its hello, a connection notices a failure up to 1.5 s later, until its next pong.
While a relay's dial hangs, the direct link is tried for only 2 s of each 5, so its return can be noticed up to 3 s late.

## What remains

- **The first write** concerns the promise that writes "wait about 2 s for a relay". It needs 500 ms of silence, two handshakes in sequence, the hello and the request (`TestKnownIssueFirstWriteThroughADistantRelayIsLate`).
  Only tunnels that are opened before any failure would avoid those handshakes.
- **From 600 ms on, the system group keeps no leader** once it needs an election (`TestKnownIssueSystemGroupFailsBesideAVeryDistantRelay`), against the promise that writes "continue" when one link fails.
  Every majority then answers after the election timeout. A longer timeout was not tried: it runs twice when a leader is cut off in one direction, and both runs and the election must fit in the liveness TTL.
  One attempt lengthened only the first round trips: a successor waited two election timeouts for its votes, and a new leader began its check of the majority later by the duration of its election.
  Of ten simulated seeds, five still lost a node's liveness at 600 ms, against seven before, and all did from 650 ms on. In one trace, the relay won each election and its handover failed.
  In another, the leader stayed, and the node that reaches it only through the relay still lost its liveness. It was not kept.
