# A failed administrative command undoes a later one

Found by an independent tester (a model). Case: `delayed-admin-command-undoes-later-one`.

**Symptom.** `setting set retention 5s` through a delayed node exited with 4, and then overwrote an acknowledged `1h`. A `decommission` likewise removed a node after `--cancel`.

**Cause.** A forwarded call has only a relative deadline, which restarts on arrival. A timeout was reported as `unavailable`.

**Fix.** The leader or leaseholder first refuses a command with a ticket, and the caller repeats it with that ticket (package `commandticket`). The ticket is invalid after a later command for the same subject, another term or lease, or a restart.
The command line obtains the ticket itself, and a node does so for HTTP and gRPC callers, after checking that they are still connected. Once a ticket has been sent, a timeout is `outcome_unknown`.

**Cost.** One more round trip for each command, and for each further candidate that is asked. Tickets are gRPC metadata that earlier releases ignore, so the order holds once the nodes on the path are upgraded.

**A request without a ticket stays exposed.** In one execution, a caller sends A, gives up, and sends B, and a proxy delivers A last. In another, it sends B and then A, on purpose. The nodes receive the same bytes at the same times, on open connections, so they do the same, and the second execution requires A to win.
Only something in the request can tell them apart, as `max_timestamp` does for a write or `delete-range`. Demanding a second round trip, by a redirect or a mandatory ticket, would break every `curl` and gRPC call that follows the manual of commit 27f54bb7.
So HTTP callers can now send tickets too, and the manual describes them.

**A gap in that argument,** found in a review. Case: `delayed-grpc-command-undoes-later-one`. It holds only if whatever delays the request also answers for the caller. On a delayed link or behind a TCP proxy, `grpcurl`'s 30m replaced a later 2h.
HTTP/2 has a second round trip that every client makes by itself. So after obtaining a ticket for a gRPC caller, a node pings it, and uses the ticket only if no cancellation precedes the answer. That costs such a command one round trip.
HTTP/1.1 has no message that a client must answer, and a gRPC proxy answers pings itself.

**Required where data is at stake.** A late `setting` can lower the retention or `backup_hold`, and a late `decommission` can write off a node that is down. Both now refuse a caller without tickets, which breaks such `curl` and gRPC calls on purpose.
The other commands only move boundaries, leases and replicas, a late renewal never shortens a hold, and a release is final anyway, so they work as before: `TestKnownIssueRequestDelayedBeforeItsGatewayUndoesALaterOne`.
Requiring the ticket only for a lower value, or only for a node that is down, was rejected: the gateway's view can be old, and a script would pass its tests and fail in the outage.

**Tests.** `TestCommandThatCanLoseDataRequiresATicket`, `TestGRPCRequestOnADelayedConnectionDoesNotUndoALaterOne`, `TestDelayedCommandDoesNotUndoALaterOne`, `TestDelayedHTTPRequestWithTicketsDoesNotUndoALaterOne`, and those of `commandticket`.

**Rejected.** An expiration in cluster time depends on clocks, and misses an interrupted command. A version of the state misses a later command that changes nothing, such as that `--cancel`.
