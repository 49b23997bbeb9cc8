package mutation

var directLeaderAgreement = inPackage("kv/raftdriver", "TestDirectLeaderAgreesWithRaft")

// directReplicationMutations break the leader that has no Raft node, and the restoration of that node.
var directReplicationMutations = []Mutation{
	newMutation("A direct leader commits with half of the voters", directLeaderAgreement,
		newEdit("kv/raftdriver/direct_leader.go", "return balance > 0", "return balance >= 0")),
	newMutation("A direct leader counts a learner's acknowledgement", directLeaderAgreement,
		newEdit("kv/raftdriver/direct_leader.go", "case follower.isLearner:", "case false:")),
	newMutation("A direct leader resumes a follower that lacks entries", directLeaderAgreement,
		newEdit("kv/raftdriver/direct_leader.go", " || follower.isPaused && acknowledged != g.lastIndex", "")),
	newMutation("A direct leader ignores a full window", inPackage("kv/raftdriver", "TestDirectLeaderStopsSendingAtAFullWindow"),
		newEdit("kv/raftdriver/direct_leader.go", ">= maxInflightMessages/divisor", "< 0")),
	newMutation("A restored leader forgets a paused follower's acknowledgement", directLeaderAgreement,
		newEdit("kv/raftdriver/restore.go", "if follower.match > 0 {", "if !follower.isPaused {")),
}
