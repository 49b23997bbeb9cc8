# Unary gRPC and large reads through a gateway

## Problem

A gRPC get of 1,000 keys had measured 1.3 to 2.7 times the CPU time of 8f6abe5, and nobody had timed forwarded calls, which are nearly all calls of a large cluster.

Side by side with 8f6abe5, the large get cost 5.3 against 6.3 ms. Half of its profile was the kernel clearing pages: at 50 requests a second, the heap is still growing towards its
first collection, and each first touch of a page is a fault on the host too. So the ratio had followed the state of the two heaps. [Joining huge pages](huge-pages.md#light-load) added up to 64 ms a second.

## Changes

- **Local keys are read together.** A get made one call, with a request and a reply frame, for each range. Now a gateway passes the keys of its own replicas to the store's batch of point reads,
  and calls only for the ranges that this leaves.
- **Fewer bytes are allocated.** Keys alias one copy of the request, and responses are encoded into pooled buffers of at most twice their size.
- **A forwarded get skips grpc-go.** A get that misses the cache was already finished by one worker, and handed to grpc-go after 20 ms. A small get whose replica is another node of the region now does the same.
  A response that is late or over 16 KiB is fetched again by the ordinary handler, so the connection then stops trying for 10 s. Reads less than a second old may need a distant leaseholder, and are never tried.

Nine nodes, two thirds forwarded, 3,000 gets a second, in µs:

| | 8f6abe5 | New |
|---|---|---|
| Through grpc-go | 410, 401 | 428, 432 |
| On one worker | 413, 431, 415 | 358, 377, 366 |

## Other inputs

One run of 4 s each, side by side on one 8-core virtual machine with a shared host. Three nodes, 1 M keys in 1,000 ranges. Cells are µs of all nodes' CPU per request: 8f6abe5, then the new build.

| Read | gRPC | HTTP |
|---|---|---|
| Get 1 | 72, 69 | 241, 121 |
| Get 10 | 219, 167 | 495, 234 |
| Get 100 | 1,400, 915 | 2,070, 960 |
| Get 1,000 | 6,100, 3,300 | 9,300, 5,500 |
| Scan 10 | 375, 199 | 395, 231 |
| Scan 100 | 521, 437 | 802, 425 |
| Scan 1,000 | 3,238, 1,925 | 4,525, 1,775 |
| Scan 10,000 | 16,625, 8,000 | 32,500, 14,250 |
| The mix | 213, 184 | 536, 299 |
| The mix, values of 64 KiB | 1,047, 848 | 1,138, 808 |
| Get 30 values of 64 KiB | **4,800, 5,200** | |
| Get 1, with 600 MB of data and `--memory 128MiB` | **247, 260** | 546, 457 |
| Strong get 1 | **347, 463** | 599, 534 |
| Strong get 100 | **2,931, 3,464** | |
| Nine nodes: get 1 | Above | 535, 340 |
| Nine nodes: get 100, get 1,000 | 2,758, 2,673; 9,950, 8,500 | |
| Nine nodes: scan 1,000, scan 10,000 | 6,925, 4,500; 25,000, 17,500 | |

The bold cells are slower. A strong read now has a majority [confirm its leaseholder](strong-reads.md), and at these rates few reads share a round.
