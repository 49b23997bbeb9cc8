# A failed administrative command undoes a later one

Found by an independent tester (a model). Case: `delayed-admin-command-undoes-later-one`.

**Symptom.** `setting set retention 5s` through a delayed node exited with 4, and then overwrote an acknowledged `1h`. A `decommission` likewise removed a node after `--cancel`.

**Cause.** A forwarded call has only a relative deadline, which restarts on arrival. A timeout was reported as `unavailable`.

**Fix.** The leader or leaseholder first refuses a command with a ticket, and the caller repeats it with that ticket (package `commandticket`). The ticket is invalid after a later command for the same subject, another term or lease, or a restart.
The command line obtains the ticket itself, and a node does so for HTTP and gRPC callers, after checking that they are still connected. Once a ticket has been sent, a timeout is `outcome_unknown`.

**Cost.** One more round trip for each command, and for each further candidate that is asked. Tickets are gRPC metadata that earlier releases ignore, so the order holds once the nodes on the path are upgraded.

**A request without a ticket stays exposed.** In one execution, a caller sends A, gives up, and sends B, and a proxy delivers A last. In another, it sends B and then A, on purpose. The nodes receive the same bytes at the same times, on open connections, so they do the same, and the second execution requires A to win.
Only something in the request can tell them apart, as `max_timestamp` does for a write or `delete-range`. Demanding a second round trip, by a redirect or a mandatory ticket, would break every `curl` and gRPC call that follows the manual of commit 27f54bb7.
So HTTP callers can now send tickets too, and the manual describes them. `TestKnownIssueRequestDelayedBeforeItsGatewayUndoesALaterOne` shows the rest.

**Tests.** `TestDelayedCommandDoesNotUndoALaterOne`, `TestDelayedHTTPRequestWithTicketsDoesNotUndoALaterOne`, and those of `commandticket`.

**Rejected.** An expiration in cluster time depends on clocks, and misses an interrupted command. A version of the state misses a later command that changes nothing, such as that `--cancel`.
