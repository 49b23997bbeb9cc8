# One loop for sockets and disk

## The problem

A node of the full-size job has about ten client connections, each with five requests a millisecond. Each batch woke a thread, made two reads and a write, and submitted its one miss to the disk.
The replies of writes woke another goroutine, which made another write. The slice had one connection per node and hid that, so it now has ten generators whose ticks are out of phase.
A prototype by an independent tester (a model) took 6.2 µs per read in one loop with a tick of 1 ms, and 11.9 with a goroutine per connection and a shared tick for the disk.

## Keeping a socket from waking a thread

A socket in Go's poller wakes a thread for each segment, whether or not a goroutine waits for it.

| Option | For | Against |
|---|---|---|
| All client sockets in an epoll instance of our own | Also serves thousands of quiet connections | Deadlines, blocked writes and Close must be written again, and a lone caller pays a second poll. Not built |
| Duplicate the descriptor and close the original, as `BatchPoller` does | Exists | The socket then takes no writes and no deadlines, and cannot return. Not built |
| **Raise `SO_RCVLOWAT`** | One `setsockopt` each way. The socket stays in Go's poller, and a read that does not wait still returns what is there | No epoll sees the input, so the loop reads each socket at each tick. That suits only busy ones. Linux only |

TLS needs nothing more: `crypto/tls` survives a temporary read error, and keeps a partial record.

## What may wait

The loop runs the same code as the connection's goroutine, which blocks in a write to a client that does not read. Making that code resumable would have touched every step.
Instead the socket reports that a write is about to wait. The loop then gives all its other members back to their goroutines, and its own goroutine stays with the slow client.
A watchdog does the same for any other step that takes 20 to 40 ms, such as a system call on a hung disk. The members measure their rates for 50 ms, and start a new loop.

## Who joins

A tick cuts callers that wait for each reply to one batch a millisecond, and the node cannot see whether they wait. So it tries: a connection stays if its rate in the loop reaches 90% of that before.
A trial that halves the rate ends after 8 ms, and the next follows after 0.1, 0.4, 1.6, 6.4 and then 16 s. A lone caller never has a batch of two, so it gets no trial.
The rate is measured again every 8 s, which bounds the loss of an open loop that becomes a closed one.

## Measurements

`benchmarks/slice --warm-up 18s --duration 10s`, with the nodes and the generators on 8 cores of a busy machine. No answer was wrong.

| Build | Reads per CPU-second | Read p50 / p99, ms |
|---|---|---|
| Before, generators in phase | 38,400 | 3.0 / 20.9 |
| The loop | 48,300 | 1.9 / 12.1 |
