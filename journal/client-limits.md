# Limits on clients

## The problem

Each front end had its own budget, and applied it after a library had buffered the request. Connections were not counted.
The scenario `client-limits` runs each kind of client for 5 s against one of three nodes with 256 MiB and `ulimit -n 4096`, while other clients scan.
All figures are from a 32-core machine that was shared, with a load average near 25.

@@TABLE@@

## The design

**One reservation per request**, from its first byte to the last byte of its reply, in its connection's share of a pool (`budget`).
The data protocol has one pool, and gRPC and HTTP share another. With a single pool, a gateway's admitted calls would compete with themselves in the data service.

- gRPC: `inlinegrpc` already sees every frame. It admits a message by its length prefix, and releases the call when its trailers pass.
  An interceptor runs after the request is decoded, and the tap handle before its length is known, so neither could do this.
- HTTP: a wrapper below TLS charges header bytes as they arrive. A lower `MaxHeaderBytes` would have been simpler, but a get of 10,000 keys is a released feature.
  HTTP/2 is no longer offered on this port: `net/http` buffers 250 streams of a connection where nothing can charge them.
- The gateway charges rows to its caller's reservation, and moves a call that needs the leaseholder to a second class. That replaces a scan of the query in `httpapi`, which gRPC lacked.

**The share is a dynamic threshold**, as in the buffers of switches: a connection may hold half of what is free.

| Rule | Free after three paused clients |
|---|---|
| A third each, as the data protocol had | 0 |
| 4 × free | 1% |
| 1 × free | 13% |
| **0.5 × free** | 30% |

These are computed. Waiting requests get 4 × free, because the node ends them by itself, and a lone batch of 15 MB must fit a small node.
A request that is too large for the rule runs outside it, one at a time. The former soft limit also admitted a lone request, but then refused everyone else until it had ended.

**One limiter for both ports** (`admission`). A connection takes a slot with its first data request, not when it is accepted, because until then it may be a peer or an operator.
A sweep each second closes the connections that wait for their client without progress. It replaces five deadlines in two front ends, and gRPC had none.

## Wrong guesses

- Idleness was first measured by the sweep. A flood filled the slots within a second, and a new client was refused until the second sweep. Each read now stores its time.
- The gateway's local reads were first charged to the data pool, each in a share of its own. A burst of 900 gets of 1 MiB then refused a Go client's scan. They are now charged to their callers.
- Writes first entered the waiting class only after they were received. 200 HTTP puts of 1 MB then failed other clients' scans, and took the node to 350 MiB. They now start in that class.
- grpc-go's buffer pool gives a reply of 33 KiB a buffer of 1 MiB, and the data service's pool gave any large read a buffer of up to 8 MiB. Neither was charged. Replies now have size classes, or exact sizes.

## The price

@@PRICE@@

## What remains

- Writes are not divided among clients once they are in the store: a client that overloads it gets other clients' writes refused too.
- A write is copied about ten times, and charged for four. That is most of the excess over `--memory` on a small node.
- An HTTP header of a million short fields takes ten times its charge.

## Reads after the engine's close

The store completes a strong read by starting a goroutine, which could run after `Close` had returned. So could a gateway's retry timer, and a request for `/metrics`.
Counting those goroutines would need every starter to know about shutdown. Instead, all reads that are not on a connection's own goroutine pass one lock, which `Close` takes.
