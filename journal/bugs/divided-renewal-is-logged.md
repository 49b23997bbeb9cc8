# A renewal outside its range was logged for one key of the rate

**Found by** a model, by reading. Confirmed in the simulation, and not run on processes.

**How it showed.** The [renewal of a reservation](reservation-outlasts-its-client.md) counts as one key of its caller's `--rate`, because it writes nothing.
But if its part had a key outside the range, as after a split, the leaseholder logged the whole part, of up to 10,000 keys and 8 MiB.

**Cause.** The leaseholder passed a part that does not fit its range, or has a vote, to the log before it looked for a renewal.

**Fix.** It answers every renewal without the log. A divided one gets the same vote as before: an abort with the range's bounds.

**Cost.** None.

**Test.** `TestRenewalWithAPartOutsideItsRangeIsNotLogged`.
