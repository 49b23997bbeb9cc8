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

## The system group kept no leader from 600 ms on

Case: `very-distant-relay`. Every majority answered after the election timeout, so once the group needed an election, no node stayed live and most writes failed.

| Cause | Fix |
|---|---|
| A candidate campaigned again before its votes arrived | It waits 1.2 s for them |
| A new leader stepped down before the first answer to its heartbeats | Its first check of the majority is later by the duration of its election, up to 1.2 s |
| The relay, as leader, resumed its proposals before its successor's vote request arrived, refused its vote, and won again | A leader whose own answers are slow blocks proposals for 1.3 s |

With eight simulated seeds for each delay, 341 of 800 puts had failed at 600 ms, 536 at 700 ms and all at 800 ms. Now none, none and two fail.

**Cost.** An election whose votes are split or lost is repeated up to 600 ms later. A failed handover of a slow leader blocks heartbeats for 600 ms longer.

**Failed attempts.** The first two fixes alone left the relay winning each election. A longer election timeout was not tried: it runs twice when a leader is cut off in one direction, and both runs and the election must fit in the liveness TTL.

**Tests.** `TestSystemGroupKeepsALeaderBesideAVeryDistantRelay`, `TestMajorityStaysLiveBesideAVeryDistantRelay`.

## What remains

- **The first write** concerns the promise that writes "wait about 2 s for a relay". It needs 500 ms of silence, two handshakes in sequence, the hello and the request (`TestKnownIssueFirstWriteThroughADistantRelayIsLate`).
  Only tunnels that are opened before any failure would avoid those handshakes.
- **From about 700 ms on, the end that does not lead the system group loses its liveness** (`TestKnownIssueRelayedHeartbeatsOutlastTheLivenessTTL`). Its heartbeat, the commit and the answer each pass the relay.
  Writes of the ranges that it leads are late or fail until their leases have left. From about 1.2 s on, the same happens to the relay's own heartbeats, and the cluster stops. Only a longer TTL would help, which every failover would pay for.
