# A range served no read after `recover` (open)

**Found by** `TestRecoverFinishesAfterCrashes`, once, at d7ad61d, on a machine with a load average of about 90. A strong scan timed out with "node 3 is not serving range 16", and neither survivor became ready in the 17 s after the recovery.

**The cause is unknown.** About 230 further runs passed, some with starved CPUs or random pauses. So did 24 with writes and lease transfers in progress at the loss, which leave older copies.

The test now prints each range's diagnosis when it fails.
