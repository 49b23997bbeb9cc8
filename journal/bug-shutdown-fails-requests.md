# A graceful shutdown failed requests

**Found by** an independent tester (a model), at d62d976.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A single node answered `unavailable` to 15 of 15 HTTP puts whose bodies were arriving at SIGTERM | The data service ended beside the gateway, which reaches the node's replicas through it. Only pipelines were awaited | The data service ends after all gRPC and HTTP requests. That replaces the wait for pipelines | `TestShutdownFinishesAPutThatIsBeingReceived` |
| Pipelines that opened over a second into the handover got no reply, and often no `is_draining` | The notice period was one timer per node | Each stream has its own | `TestStreamThatOpensLateInAShutdownGetsItsNoticePeriod` |

**Cost.** The two grace periods of 6 s now follow each other, so a node with a stalled client of each kind takes 12 s to exit. `--shutdown-timeout` still bounds the whole.
