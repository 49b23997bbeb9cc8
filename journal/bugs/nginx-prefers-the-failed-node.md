# A load balancer sent every reconnect to the failed node

**Found by** an independent tester (a model). Case: `nginx-sends-every-reconnect-to-the-failed-node`, also with `--stop`.
Behind nginx, the watches and the Python and Node.js clients of one cut-off node stalled until it returned. Those of a stopping node had no gateway for 7 s.

| Cause | Fix | Test |
|---|---|---|
| Every stream leaves a cut-off node, so `least_conn` chose it for each new one | `nginx.conf` chooses at random for streams, over HTTP too | `TestWatchesLeaveACutOffNodeBehindNginx` |
| A stopping node ended its pipelines at once, and each new one too, while it accepted connections for its health checkers | It drains pipelines when it refuses connections, as it ends watches. Earlier clients benefit too | `TestShutdownDrainsPipelinesOnlyAfterLoadBalancersHaveLeft` |
| A client that needs 3 s to find its node outdated had time for about three connections within a timeout of 5 s | Its first delay is then 16 ms instead of 250 ms, which allows about seven | "prompt replacement behind a proxy" in `TestConnections` |

**What was not enough.** With only the first two fixes, two gets failed in one of nine runs.
Round robin was not chosen, because a client that opens as many streams for each attempt as there are nodes could get the same node each time.

**Cost.** nginx no longer evens out long streams. Python and Node.js clients use a stopping node as a gateway during its handover.
When a whole region is cut off, each of them behind a load balancer opens four more connections.

**What remains.** nginx has no health checks, so a third of the reconnects reach the cut-off node. At first, [plain requests did too](nginx-random-fails-plain-requests.md).
