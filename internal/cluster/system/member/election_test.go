package member

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Two voters of the same rank go on splitting the vote unless their timeouts differ by more than a round trip.
// Raft makes a candidate that a majority rejects a follower, which must not hide that it has failed.
func TestRejectedCandidateWidensItsJitter(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	candidate := c.listFollowers()[0]
	c.isolateNodes(candidate)
	r := candidate.getReplica()
	waitForRole := func(role raft.StateType) {
		c.waitUntil("the candidate is in "+role.String(), time.Minute, func() bool { return r.group.GetStatus().RaftState == role })
	}
	answerFromAllVoters := func(answer raftpb.Message) {
		for _, id := range r.voters.ListAll() {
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
		term := r.group.GetStatus().Term + 1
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

// A replica that led a term before that term was on its disk could lose power, and win the same term again.
func TestReplicaLeadsOnlyADurableTerm(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	former, candidate := c.getLeaderNode(), c.listFollowers()[0]
	getStatus := func() raft.BasicStatus { return candidate.getReplica().group.GetStatus() }
	runUntilRole := func(role raft.StateType, timeout time.Duration) bool {
		for start := c.now; getStatus().RaftState != role && c.now.Sub(start) < timeout; {
			c.runFor(time.Millisecond)
		}
		return getStatus().RaftState == role
	}
	candidate.disk.systemLog.OnSync = func() {
		if getStatus().RaftState == raft.StateFollower { // The sync of the new term never completes.
			candidate.process.runAfterSync(func() { candidate.disk.systemLog.CompleteSync() })
		}
	}
	former.process.systemLoop.runTask(func() { former.getReplica().group.TransferLeadership(meta.ReplicaID(candidate.getReplica().id)) })
	requireEqual(t, "whether the transfer has started an election", runUntilRole(raft.StateCandidate, time.Second), true)
	electionTerm := getStatus().Term
	hasLed := runUntilRole(raft.StateLeader, 300*time.Millisecond)

	candidate.process = nil
	candidate.disk.systemLog.Crash(0)
	candidate.startProcess()
	requireEqual(t, "whether the restarted replica has lost the term", getStatus().Term < electionTerm, true)
	if hasLed {
		t.Fatalf("node %d led term %d, and restarts in term %d", candidate.id, electionTerm, getStatus().Term)
	}
	c.waitUntilHealthy()
}
