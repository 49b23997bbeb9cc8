# Transport between nodes

## Problem

At the [design density](README.md) a node has about 16 peers, and when idle it sends and receives 80 small messages a second within
0.02 cores for the whole process: 250 µs per message for everything. Messages arrive alone, so nothing batches, and the cost is
wake-ups and system calls, not bytes. gRPC is already in the binary; a second protocol has to pay for its upkeep.

## Options

All have one connection and one bounded queue per (peer, channel), and deliver into the same event loop.

1. **gRPC client streams**, tuned in gRPC's favor: static windows, a raw codec, no handshake, no checksum. `SendMsg` can block, so each
   stream needs a goroutine, which hands the message to gRPC's writer goroutine. The receiver has two hops too.
   Added in b7cda74 with the `compare` command, removed in bcf6c24.
2. **Framed TCP**: length, CRC-32C, payload. `Send` does a non-blocking write on the caller's goroutine, and only what the kernel
   refuses goes to a backlog with a temporary goroutine. The backlog sits below TLS, so encrypted writes never wait either.
3. **Framed TCP with raw system calls** (a472bac): the same, but reads and writes skip the scheduler's system call hooks.

`compare` runs one process per node on loopback. The table gives CPU time per message, sender plus receiver, event loop included:
three alternating runs of 3 s, on a 32-core virtual machine that was also compiling and testing (load average 7 to 13).
Option 3 was measured as a prototype of the same two system calls.

| Traffic per node | gRPC | TCP | TCP, raw calls |
|---|---|---|---|
| Idle: 16 peers, 40 B every 200 ms | 550, 651, 547 µs | 478, 557, 513 µs | 397, 311, 327 µs |
| 8 peers, 600 B every 5 ms | 471, 332, 334 µs | 403, 286, 325 µs | 350, 182, 211 µs |
| Batches: 2 peers, 16 KiB every 0.5 ms | 595, 345, 403 µs | 233, 254, 231 µs | 229, 213, 234 µs |
| Resident memory, idle | 16.2 MiB | 12.8 MiB | 12.6 MiB |

## What was wrong with the expectation

I expected 36 µs for TCP against 49 µs for gRPC, and measured ten times that, with plain TCP only 7% ahead when idle.
The protocol was not the cost. Single runs of the idle case (context switches are for the whole run, divided by its messages):

| Setting | TCP | TCP, raw calls |
|---|---|---|
| `GOMAXPROCS=2` | 567 µs, about 6.8 context switches | 304 µs, about 3.5 |
| `GOMAXPROCS=1` | 358 µs, about 4 | 170 µs, about 2 |
| All 17 processes pinned to one core, `GOMAXPROCS=1` | | 73 µs |

The cost follows the number of thread wake-ups, at 80 to 90 µs each when the woken virtual CPU was idle. Two kinds can be avoided:

- The first ordinary system call of an idle Go process wakes the runtime's monitor thread, which then polls a few times before it sleeps again.
  Raw calls on a non-blocking socket avoid that, and gain 36% alone. gRPC could use the same socket, which I did not measure; its extra hops would remain.
- Making the event loop's goroutine runnable wakes a second thread, which finds nothing to do. That is the step from 170 to 304 µs.
  It remains: removing it means running the loop's work on the reading goroutine.

## Choice

Framed TCP with raw calls: 1.6 to 1.8 times less CPU time than gRPC at all three rates, by medians. Every connection on the node's port
uses the same socket, so clients' requests gain too.

## Smaller decisions

- **Back pressure.** The first version took a semaphore for every message. Now a connection posts a marker to the loop after each MiB,
  and waits for the previous one: the same bound, and no cost per message.
- **Silent partitions.** TCP doubles its retransmission timeout, so after a long partition a connection stays silent long after the network has healed,
  and a lost SYN is repeated only after a second. `TCP_USER_TIMEOUT` ends a connection after 1.5 s without an acknowledgement, and a dial starts a new
  attempt every 250 ms. Time from healing until both other nodes heard from the third again, across two network namespaces, one run each:

  | Partition | 1.1 s | 1.3 s | 2 s | 3 s | 5 s | 10 s | 20 s |
  |---|---|---|---|---|---|---|---|
  | Recovery | 646 ms | 476 ms | 169 ms | 36 ms | 75 ms | 8 ms | 42 ms |

  A partition shorter than the timeout is the slow case, because it waits for TCP's own retransmission.
- **Gateways and forwarded calls** go through a tunnel that starts with the peer handshake. That identifies the source node,
  so `blocked_nodes` cuts them and the byte counters include them.
- **Simulated round trips** delay messages at the sender, in one queue per region, so a closing interval costs two timer wake-ups and not sixteen.
