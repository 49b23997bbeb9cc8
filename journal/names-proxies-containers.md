# Names, proxies and containers

A tester (a model) ran 5fbf26e with failing DNS, behind nginx and HAProxy, and under a container's limits. Each of them could stop a healthy cluster.
The figures below are from single runs of those scenarios, with three nodes or one, on a busy machine.

| Scenario | Before | After |
|---|---|---|
| Names stop resolving for 130 s | 6 of 6 puts fail | None fails |
| The first name server is silent, and a node restarts | 5 of 18 puts fail, and so does `export` | None fails |
| `--join` is one name with three IPv6 addresses | Three clusters | One |
| Rolling restart behind HAProxy with its defaults | 54 of 13,808 requests fail | 0 of 79,294 |
| Six gRPC puts miss their deadline behind nginx | 20 of 20 later reads fail | None fails |
| `export` through a forwarded port | Fails after a minute, and hints at a lost majority | Fails at once, and names `--advertise` |
| An import under a mocked cgroup limit of 256 MiB | 741 MiB resident | 156 MiB |

## Names

Every dial made its own lookup, inside a timeout of 2 s. Longer timeouts would slow each failover, and would not help in an outage.
Keeping idle connections open would only postpone the failure to the next broken one.

Package `resolver` remembers each name's last addresses. A dial waits up to 100 ms for a new lookup, so with healthy DNS a changed address applies at once.
A lookup outlasts the dial that started it. A node looks up all other nodes before it needs them, and then one name every 5 s on average.

The addresses are not saved on disk. That would let a node restart without DNS, but a restored copy that is isolated only by its DNS would then reach the original cluster.

A seed's name stands for each of its addresses. One IPv4 and one IPv6 address count as one host, or `localhost` would have a silent seed.
A name that lists 450 nodes yields 16, because every node calls every seed at its start.

## An hour without DNS

Three nodes of commit 2d09ae0a had only names, and a mock name server. It was silent for 30 minutes, and then denied the names for 30 more.
Idle periods of 150 s, in which connections close, alternated with 150 s of about 23 HTTP requests a second through all nodes.
None of 8,407 puts and 33,628 reads with a staleness of 3 s failed, and every read matched the puts. The longest read took 100 ms, and the longest put 881 ms, on a busy machine and without a control run.

## Latency behind a load balancer

`go test ./e2e -v -run RollingRestartBehind` logs the longest request of each kind. For the [benchmarks](../docs/benchmarks.md#failures), it ran at commit 831e685a with round trips of 66, 64 and 146 ms, and downtimes of 0, 1.2, 1.5 and 1.8 s.
The first three hid nginx's weakness: it avoids a node for 2 s after a refusal, by when the node had started. With 1.8 s, its first request waited for the node's first heartbeat.
Strong reads took up to 509 ms behind HAProxy, and 834 ms behind nginx.

A starting node cannot keep its ports closed, because peers and probes need them. It would have to relay requests before it has a transport, which is not built.

## Stopping behind a load balancer

| Option | Result |
|---|---|
| A fixed drain period | Every stop takes 7 s, also on a laptop. With a default of zero, it helps only those who know of it |
| Wait until requests cease | Fails under light traffic, and never ends for direct clients |
| Wait for three intervals of the health checks that the node has seen | Chosen. It needs no setting, and costs nothing without a load balancer |

nginx has no health checks, and repeats a write only if the connection was refused. So the node first closes its ports, then ends each busy HTTP connection with a response, and only then closes idle ones.
The test of the shipped configuration found the opposite end too: nginx sends requests as soon as a restarted node's port is open, and got `unavailable`.
Those now wait for the node. Waiting only until it ran was not enough: before its first heartbeat a gateway takes itself for cut off, and a put ended with `outcome_unknown`.

## Late gRPC calls

grpc-go resets a stream at its deadline, and nginx counts that as a failed server. Answering slightly earlier would shorten every call, and lose the race on a busy node.
Instead `inlinegrpc` hides the timeout from grpc-go, and gives it to the handler's context.

## Import and export

Relaying the Go client's streams through `--host` would make them work through one port. Tunnels between nodes carry the node's role, not the caller's, so that needs a design of its own.
The commands check the advertised addresses first instead.

## Limits of a container

A limit lowers `--memory`, and never raises it, because several nodes may share an ancestor's limit.
The library automemlimit reports an error if the process's cgroup has no directory under the mount point, as in the tester's mock. The walk to the root is 30 lines, so it is not used.
The block cache and the write buffers [follow a lowered limit too](bugs/buffers-ignore-lowered-limit.md).

## Left as they are

- `tidemark_clock_offset_milliseconds` is not in seconds. A new name would break dashboards for no gain.
- `TCP_USER_TIMEOUT` also ends a connection to a paused peer whose window is full. The next message reconnects.
