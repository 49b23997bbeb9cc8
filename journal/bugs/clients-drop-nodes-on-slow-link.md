# Python and Node.js dropped healthy nodes on a slow link

**Found by** an independent tester (a model). Case: `sdk-drops-healthy-node-on-slow-link`. At 2 Mbit/s, a put of 1 MiB never succeeded.

**Cause.** gRPC delivers only whole messages, and the probe queued behind the transfer.

**Fix.** On request, a pipeline sends an empty response every 100 ms during a large request, and divides a large response into fragments. The put takes 4.5 s, as in Go.
Two more [bugs](ended-writes-were-sent.md) of the [Go client](directory-page-on-slow-link.md) applied too: timed out calls are no longer uploaded, and pages of the directory shrink if they arrive slowly.

**What failed.** Node.js reads nothing while a write is blocked, so it missed the reports. Such an upload now waits for up to half of its timeout, while the connection's other calls leave.
A doubling timeout was rejected without a trial: it repeats each transfer, and fails a write without a request ID.

**Cost.** A protocol addition in cluster version 8, and one message per 32 KiB of a reply. A get of 1 MiB takes Python 4.2 to 5.1 ms of CPU time instead of 2 ms, and a small one 14 µs as before. A node that pauses within a large reply is left 1 s later.

**Tests.** `TestPipelineReportsProgressOnRequest`, and in `TestConnections` the slow cases and "timed out writes are not uploaded".
