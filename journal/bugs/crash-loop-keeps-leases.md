# A node in a crash loop kept its leases

**Found by** an independent tester (a model). Case: `crash-loop-keeps-leases`. With a crash every 2.3 s and an immediate restart, ranges took no write for up to 24 s.

**Cause.** Followers leave the election to a restarted holder. Its new leases take writes only after the ended epoch's expiration, and it crashed again before then.

**Fix.** A node is in a crash loop if its previous epoch was live at its start, and the one before that expired under 10 s ago. For 10 s it then reports itself as suspect and starting, delays its campaigns, and hands over the leases that it wins anyway. Followers give such a holder no priority. No message changes.

**Cost.** A node also stores its records when its own changes. The first two crashes still add up to one outage, because the first looks like any restart.

**Failed attempt.** Without that write, the detection depended on a seed's answer, and never fired in the simulation.

**An attempt that was not kept,** for `TestKnownIssueTwoCrashesFormOneOutage`: `detectCrashLoop` counts every start during the previous epoch, so the first crash suffices.
On three simulated nodes with five seeds, the outage of two crashes fell from 4.15 to 4.25 s to under 3 s. That of one crash of one, two or all nodes stayed under 3 s.
But every crash would then move all of a node's leases away and back, and after a crash of all nodes each would report itself as suspect. Neither was measured with many ranges, which is what the priority of a restarted holder is for.

**Test.** `TestWritesResumeWhileTheLeaseholderIsInACrashLoop` and `TestLeaseReturnsToANodeAfterItsCrashLoop`.
