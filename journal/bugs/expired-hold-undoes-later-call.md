# A hold that had timed out undid a later call

**Fixed** by [hold leases](../hold-leases.md) (c8e3546b): `TestDelayedRenewalUndoesNoLaterCall`. [The other commands](delayed-command-undoes-later-one.md) followed. The rest of this page describes the earlier state.

An independent tester (a model) paused the system leader for 500 ms. A gRPC `HoldHistory` timed out meanwhile, and its caller then released or extended that `hold_id` on the same connection.
The released hold stayed, the extended one ended at the first call's TTL, or the second call failed with `condition_failed`.

**Cause.** The resumed leader started both handlers together, and the first submitted its command although its context had ended.

**Fix.** `awaitCommand` submits nothing if the context has ended. Holds, membership changes, lease preferences, splits and lease transfers use it.
The tester's three cases then passed three runs of eight pauses each. Without the change, the release and the extension both failed in their one run.

**Cost.** No format or protocol changes.

**Test.** `TestCanceledCallSubmitsNoCommand`.

## What remains

The leader orders requests by their arrival. A request that is delayed on another connection, and arrives before its cancellation, still undoes a later call. So can a handler that is descheduled just after the check.
`TestKnownIssueDelayedHoldRequestUndoesALaterOne` shows the first case. The other admin commands carry no order either; that was not tested.

A full fix needs a sequence number from the caller, and a replicated record of released IDs. That changes the API and the stored state, and was not attempted.
