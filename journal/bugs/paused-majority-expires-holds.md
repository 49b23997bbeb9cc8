# A pause of the system majority expired the holds of running clients

**Found by** the audit, and diagnosed by two independent testers (models). Cases: `paused-majority-expires-holds`, `hold-expires-during-pause-of-majority`.
After a pause of 65 s, replicas refused a held timestamp, and `export` failed. Killing the same nodes did no harm.

**Cause.** The resumed leader kept its term, and its first command subtracted the whole pause from each hold, although nobody could have renewed one.

**Fix.** A command subtracts at most the liveness TTL of 3 s. Every heartbeat causes a command, so only a pause makes a longer gap.
Counting from `unpausedSince` would not do, because a queued request can precede the tick that sets it.

**Cost.** A hold outlasts its TTL by the length of a pause, as it did for an outage without a leader.

**Test.** `TestPauseOfTheVotersExpiresNoHold`.
