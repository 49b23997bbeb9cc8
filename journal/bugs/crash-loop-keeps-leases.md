# A node in a crash loop kept its leases

**Found by** an independent tester (a model). Case: `crash-loop-keeps-leases`. With a crash every 2.3 s and an immediate restart, ranges took no write for up to 24 s.

**Cause.** Followers leave the election to a restarted holder. Its new leases take writes only after the ended epoch's expiration, and it crashed again before then.

**Fix.** A node is in a crash loop if its previous epoch was live at its start, and the one before that expired under 10 s ago. For 10 s it then reports itself as suspect and starting, delays its campaigns, and hands over the leases that it wins anyway. Followers give such a holder no priority. No message changes.

**Cost.** A node also stores its records when its own changes. The first two crashes still add up to one outage, because the first looks like any restart.

**Failed attempt.** Without that write, the detection depended on a seed's answer, and never fired in the simulation.

**Test.** `TestWritesResumeWhileTheLeaseholderIsInACrashLoop` and `TestLeaseReturnsToANodeAfterItsCrashLoop`.
