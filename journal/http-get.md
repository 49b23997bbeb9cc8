# The cost of an HTTP get

## Problem

A get cost a node 180 to 260 µs at 5,000 a second, of which the read is about 5. At that rate each request wakes an idle process, so all code runs with cold caches.
The floor is one wake-up, two reads (the second finds nothing) and one write. In the profile after this work, system calls and the scheduler are 52% of the time.

Admission also had a hole. A header was charged by its bytes, but `net/http` allocates a map entry, a name and a slice for each field, so 2 MB of short fields took over ten times their charge.

## Changes

**Fields are charged.** The connection that charges a header was below TLS, where it could not count lines. It is now above TLS, and runs the handshake itself in `ConnectionState`.

**Gets are served inside `net/http`'s wait for the next request** (`httpapi/inline.go`). For every request, `net/http` starts a goroutine that watches the socket, stops it again,
creates a context and changes deadlines four times. The connection's `Read` now takes a whole `GET /v1/get`, parses it with `http.ReadRequest`, and passes it to the server's own handler,
so authorization, admission and errors exist once. Anything else goes to `net/http` unchanged. One timer per 250 ms, not per request, notices a client that has gone.

Three nodes, 200,000 keys, alternating runs of 3 s on an 8-core virtual machine whose host withheld 6 to 28% of the CPU time. The figures are µs of all nodes' CPU per get.

| Gets a second | 8f6abe5 | Without inline gets | With them |
|---|---|---|---|
| 5,000 | 237, 239, 227 | 221, 167, 169 | 175, 162, 154 |
| 20,000 | 140 | 128 | 106 |

The middle column has the other changes since 8f6abe5. The last is a third less than 8f6abe5, and the target was half.

## What is left

| Part | Share |
|---|---|
| Scheduler and `epoll` | 25% |
| `write` and `read` | 22% |
| Router and store | 12% |
| `http.ReadRequest` | 10% |
| Two `ServeMux` lookups, the query and the timeout's context | 12% |

A parser of our own that bypasses the handler chain could save about a fifth. It was not built: it would repeat the checks of origin, role and framing, where a difference is a security fault.
Serving only the reads of the node's own replicas inline, as for gRPC, was rejected because a forwarded get would be parsed twice, and in a large cluster most are forwarded.
