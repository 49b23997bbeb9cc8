# A leaseholder that reached only one voter stopped its range

An independent tester (a model) found this in a random simulation with standbys. The range was in a joint configuration, and its leaseholder reached one other voter.
That voter won an election, and offered the leadership to the holder of the lease. The holder's campaign ended the leader's term, and then failed for lack of a quorum.
The leader recorded a failed offer only at its deadline, which it never reached as the leader. So this repeated for as long as the partition lasted, and the range took no write.

With three voters, the leader and the holder are a quorum. So it took a swap or an expanded range, and standbys make both common.

A replica now offers the leadership once per lease, and takes the lease if it is elected again. `TestExpandedRangeReplacesALeaseholderThatReachesOneVoter` failed before.
