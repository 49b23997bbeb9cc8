# A large commit on a slow network degraded each of its leaseholders

**Found by** an independent tester (a model). With 5 MB/s on each of three nodes, a commit of 4 MB to one range needs 3.2 s of transfers, and took over 6 s.

**Cause**, from a trace of the gateway's attempts. Replicating the entry delays the leaseholder's round trips by 200 ms for over 0.6 s, so it counts as degraded.
It handed over, and abandoned the commit. The gateway uploaded the commit again, sometimes first to the former leaseholder.
The successor replicated the repeat in full, because request IDs are checked when an entry applies. That degraded it too. The commit succeeded once no healthy node was left.

**Fix.** For 1.4 s after its network has become degraded, a node keeps the lease of a range that has an unanswered write of over 1 MiB.

Seconds per commit, through each of the three nodes in turn. The client gave up after 7 s.

| Build | Runs | Duration |
|---|---|---|
| Before | 1 | over 7, over 7, over 7 |
| Failed attempt: the successor logs a repeat without its writes if it has the result | 1 | over 7, 6.5, 3.3 |
| Failed attempt: a handover does not abandon a large write | 1 | over 7, 6.5, 3.3 |
| Both of these | 1 | 5.0, over 7, over 7 |
| The fix | 3 | 3.3 to 3.4 |

The failed attempts were not traced. In both the handover still begins, so the followers can take over before they have the entry.

**Cost.** If the network is slow for another reason, the lease of such a range starts to leave up to 1.4 s later.

**What remains.** The node still counts as degraded, and hands over its other leases. A write whose replication outlasts the verdict by more than 1.4 s is abandoned as before; by calculation, that is 4 MB below about 4 MB/s.

**Tests.** `TestLargeWriteOfADegradedLeaseholderNeedsNoRepeat` and `TestLeaseLeavesADelayedHolderUnderLargeWrites`.

**Since measured** by an independent tester (a model), at 5 MB/s: 4 MB take 3.3 s, and 6 MB 5.0 s. 8 MB got `outcome_unknown` after 30 s in 6 of 6 runs, as at 27f54bb7. `TestKnownIssueLargestCommitDegradesEachOfItsLeaseholders` shows that.
