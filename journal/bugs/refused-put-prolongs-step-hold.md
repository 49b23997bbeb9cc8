# A refused put prolonged the holds of all later steps

**Found by** an independent tester (a model). Case: `refused-put-prolongs-step-hold`. A regression of [an earlier fix](step-hold-misses-step-to-wall-clocks.md).

**How it showed.** A put with a TTL of 10 years failed its condition. After each later power loss, the step's hold had that TTL, although no row had one.

**Cause.** A process reported the highest expiry of all writes that it had ever logged, and the system group keeps the highest report.

**Fix.** A heartbeat reports only the stored rows, and the writes that are unapplied or prepared at that moment. It visits only the ranges that have appended entries or still had such writes at the last one.

**Cost.** One map insertion per append, instead of decoding each entry. Each heartbeat decodes the unapplied entries. Neither was measured.

**Test.** `TestReportedExpiryOmitsARefusedPut`.

## What remains

A heartbeat between the logging and the refusal still reports the put, because the node cannot tell it from an acknowledged one. `TestKnownIssueRefusedPutInFlightProlongsStepHolds` shows that.
Reporting unapplied writes only without liveness was rejected by reading: it would hide the row of a live follower that has lost its leader, or of one whose pause no clock shows.
A separate field for undecided writes would change the protocol.
