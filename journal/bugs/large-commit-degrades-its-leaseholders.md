# A large commit on a slow network degrades each of its leaseholders (open)

**Found by** an independent tester (a model). With 5 MB/s on each of three nodes, a commit of 4 MB to one range needs 3.2 s of transfers, and takes over 6 s.

**Cause**, from a trace of the gateway's attempts. Replicating the entry delays the leaseholder's round trips by 200 ms for over 0.6 s, so it counts as degraded.
It hands over, and abandons the commit. The gateway uploads the commit again, sometimes first to the former leaseholder.
The successor replicates the repeat in full, because request IDs are checked when an entry applies. That degrades it too. The commit succeeds once no healthy node is left.

**No fix was tried.** A repeat would have to ask for its result without its writes, which is a new request of the client protocol.

**Test.** `TestKnownIssueLargeCommitDegradesEachOfItsLeaseholders`.
