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

**Tests.** `TestLargeCommitOnASlowNetworkIsReplicatedOnce` has 4 MB on real nodes. The simulation has `TestLargeWriteOfADegradedLeaseholderNeedsNoRepeat` and `TestLeaseLeavesADelayedHolderUnderLargeWrites`.

## Writes that outlast the grace period (open)

**Found by** an independent tester (a model). At 5 MB/s, 6 MB took 5.0 s, but 8 MB got `outcome_unknown` after 30 s. Case: `large-commit-on-slow-network`.

**Cause.** Their replication outlasted the verdict by more than 1.4 s, so each leaseholder abandoned them. Any fixed period only moves that limit.

**Failed attempt** (3d483c71, undone). A degraded leaseholder finished a large write that was a repeat and had preceded its verdict.
The grace period of a first attempt was 0.45 s per MB if that was longer.

| Build | 8 MB at 5 MB/s, through each node | At 2.5 MB/s |
|---|---|---|
| 58f9dc29, on processes | 15.4 s, then twice `outcome_unknown` after 30 s | |
| Only the rule for repeats, in one process | 9.9, 13.2, 15.8 s | 20.7, 20.7, 22.2 s |
| Both rules, on processes, three runs | 6.6 to 6.8 s | |

An independent tester (a model) showed that both rules break the promise for a slow node. Case: `large-repeat-pins-slow-leaseholder`, with 2 Mbit/s on the leaseholder alone.
After one connection reset, a commit of 8 MB was a repeat, and its range answered no request for up to 58 s, against 4 s before. Without the reset, the longer period made 3 s reads fail.
Those reads matter more than the commit.

**Test.** `TestKnownIssueLargestCommitDegradesEachOfItsLeaseholders`.
