# A failed administrative command undoes a later one

Found by an independent tester (a model). Case: `delayed-admin-command-undoes-later-one`.

**Symptom.** `setting set retention 5s` through a delayed node exited with 4, and then overwrote an acknowledged `1h`. A `decommission` likewise removed a node after `--cancel`.

**Cause.** A forwarded call has only a relative deadline, which restarts on arrival. A timeout was reported as `unavailable`.

**Fix.** The leader or leaseholder first refuses a command with a ticket, and the caller repeats it with that ticket (package `commandticket`). The ticket is invalid after a later command for the same subject, another term or lease, or a restart.
The command line obtains the ticket itself, and a node does so for HTTP and gRPC callers, after checking that they are still connected. Once a ticket has been sent, a timeout is `outcome_unknown`.

**Cost.** One more round trip for each command, and for each further candidate that is asked. Tickets are gRPC metadata that earlier releases ignore, so the order holds once the nodes on the path are upgraded.

**Tests.** `TestDelayedCommandDoesNotUndoALaterOne`, and those of `commandticket`.

**Rejected.** An expiration in cluster time depends on clocks, and misses an interrupted command. A version of the state misses a later command that changes nothing, such as that `--cancel`.
