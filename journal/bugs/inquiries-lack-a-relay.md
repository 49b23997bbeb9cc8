# One failed link left transactions undecided, and votes undeleted

**Found by** an independent tester (a model). With the link between two leaseholders down, one abandoned commit stopped a range's 3 s reads until the link returned. At 2,000 commits a second, votes accumulated until 88% or more of the commits failed.
Cases: `failed-link-leaves-transaction-undecided`, `failed-link-accumulates-votes`.

**Cause.** Only a leaseholder can log a refusal, or tell that all its replicas have a decision. Followers only redirected those questions, to the unreachable node.

**Fix.** From cluster version 8, a follower also relays a repeated question to its leaseholder, and the answer back. It keeps no state for that.

**Cost.** While the link is down, a recovery takes 200 ms and two hops longer. Votes stay for the 10 s in which a leaseholder waits for a lagging replica: at 2,000 commits a second, a leaseholder then used a steady 0.43 cores.

**Tests.** `TestTransactionIsDecidedAcrossAFailedLink`, `TestVotesAreDeletedAcrossAFailedLink`.
