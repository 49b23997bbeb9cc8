# Clocks that were far ahead for over a day make ranges reject new UUIDv7s (open)

**Found by** an independent tester (a model), as a lead from the code. The simulation confirmed it, with a retention of two minutes. On real processes it needs 27 hours, and was not run.

**How it shows.** The clocks of a caller and of a leaseholder are two days ahead for over a day, and are then corrected. For about another day, the ranges that took such writes answer every new UUIDv7 with `outcome_unknown`.
By default, the Python and Node.js clients send one with each write. None of those writes takes effect. Other request IDs and writes without one work, so `skip_request_id` avoids it.

**Cause.** Deleting a record raises the range's `MaxExpiredIssueTime` to the time in its ID. A record stays until the leaseholder's wall clock has passed that time by a day, which a wrong clock does too early.
A shorter error is harmless (`TestUUIDFromClocksThatWereAheadRejectsNoLaterOne`).

**Why the nodes cannot fix it.** While the clocks agree, a node cannot tell that they are wrong, so it must delete the record or keep all forever. Afterwards, a repeat of that ID and a new ID of the same time look alike.
Lowering the bound would let the repeat apply twice.
Keeping the intervals of deleted issue times instead of one bound would only postpone the rejections until the time of day reaches them.

**Not tried.** A client that has made the ID in this call could repeat the write under a new ID above the bound. It needs an error that differs from other unknown outcomes, and that carries the bound.
Clients could instead take the time of their IDs from the cluster time, which stays ahead. But each record would then stay for the error of that time, also where no ID is rejected. Neither helps a caller's own IDs.

**Test.** `TestKnownIssueClocksAheadForOverADayRejectNewUUIDs`.
