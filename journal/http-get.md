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

## Less code per request

The next profile was flat, and `http.ReadRequest` alone took an eighth of it. After each sleep the processor's caches have lost the code, so a request pays for every function and
every allocation once more. A parser of our own would repeat the checks of framing, where a difference is a security fault. But a client's gets differ only in their queries,
so the connection keeps its last parsed request, and reuses it while all other bytes are equal. The handler chain still runs, with its checks of origin and role.

Three nodes, 1 M keys, 5,000 gets a second, **side by side** with 8f6abe5 on one 8-core virtual machine with a shared host. Each row includes those above it.

| Change | 8f6abe5, µs | New, µs | Ratio |
|---|---|---|---|
| Start | 233 | 148 | 0.63 |
| The parsed header is reused, the response's header is appended without sorting, and the query needs no map | 200, 232 | 114, 140 | 0.57, 0.60 |
| The timeout needs no timer | 234, 237, 234 | 136, 134, 141 | 0.57 to 0.60 |
| The gateway reads a local key without a call, one `ServeMux` instead of two, seven allocations fewer, [no huge pages](huge-pages.md#light-load) | 247, 253, 224 | 129, 134, 122 | 0.52 to 0.54 |
| The body of a small response is pooled | 243, 241, 301 | 127, 121, 120 | 0.52, 0.50, 0.40 |

The last figure is an outlier of 8f6abe5, so the result is half, within the noise. An [echo server in C](wake-ups.md#the-floor-at-the-design-density) takes 40 to 50 µs.
The rest is the Go scheduler, about 20 µs for the router and the row, and about 30 µs for the handlers.

Scans take the same path, and JSON is escaped eight bytes at a time, which had been a quarter of the cost of a value of 1 MiB. [Other inputs](unary-grpc.md#other-inputs) has the results.

Serving only the reads of the node's own replicas inline, as for gRPC, was rejected because a forwarded get would be parsed twice, and in a large cluster most are forwarded.
