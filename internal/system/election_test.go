package system

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Two voters of the same rank go on splitting the vote unless their timeouts differ by more than a round trip.
// Raft makes a candidate that a majority rejects a follower, which must not hide that it has failed.
func TestRejectedCandidateWidensItsJitter(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	candidate := c.listFollowers()[0]
	c.isolateNodes(candidate)
	r := candidate.getReplica()
	waitForRole := func(role raft.StateType) {
		c.waitUntil("the candidate is in "+role.String(), time.Minute, func() bool { return r.raft.BasicStatus().RaftState == role })
	}
	answerFromAllVoters := func(answer raftpb.Message) {
		for _, id := range r.voters.listAll() {
			if answer.From, answer.To = uint64(id), uint64(r.id); id != r.id {
				candidate.process.systemLoop.runTask(func() { r.handleRaftMessage(answer, c.now) })
			}
		}
	}
	var timeouts []time.Duration
	for round := range 2 * maxElectionBackoff {
		waitForRole(raft.StatePreCandidate)
		if round >= maxElectionBackoff { // From here on, timeouts differ only by their jitter.
			timeouts = append(timeouts, r.election.deadline.Sub(c.now))
		}
		term := r.raft.BasicStatus().Term + 1
		answerFromAllVoters(raftpb.Message{Type: raftpb.MsgPreVoteResp, Term: term})
		waitForRole(raft.StateCandidate)
		c.runFor(50 * time.Millisecond)
		answerFromAllVoters(raftpb.Message{Type: raftpb.MsgVoteResp, Term: term, Reject: true})
		waitForRole(raft.StateFollower)
	}
	if spread := slices.Max(timeouts) - slices.Min(timeouts); spread < r.config.ElectionStagger {
		t.Fatalf("the timeouts %v differ by %v, expected at least %v", timeouts, spread, r.config.ElectionStagger)
	}
}
