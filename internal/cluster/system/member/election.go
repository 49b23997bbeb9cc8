package member

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	kvreplica "github.com/tidemark-db/tidemark/internal/kv/replica"
)

// maxElectionBackoff bounds the multiple of ElectionTimeout that a candidate waits for votes.
const maxElectionBackoff = 8

// election replaces Raft's own election timer and quorum check, whose jitter cannot be seeded.
// A voter that loses contact with a working leader cannot depose it, because the others ignore its pre-vote.
type election struct {
	// deadline is when this replica campaigns, unless it leads.
	deadline hlc.Instant
	// failureCount is the number of consecutive elections that this replica entered and did not finish.
	failureCount int
	// wasCandidate is true from a candidacy to the next campaign or leader. Raft makes a rejected candidate a follower.
	wasCandidate bool
	// votesRequestedAt is when this replica last sent a vote request.
	votesRequestedAt hlc.Instant
	// quorumExpectedAt is when a majority can first answer this leader, judging by the duration of its election.
	quorumExpectedAt hlc.Instant
	// lastLeader is the last other replica that was seen to lead.
	lastLeader state.MemberID
	// leaderContactAt is the time of its last message as leader, or zero if this replica has led since.
	leaderContactAt hlc.Instant
	// campaignReason is why this replica last campaigned, for the log.
	campaignReason string
	receivedAt     map[state.MemberID]hlc.Instant
	// nextTick and unpausedSince are zero unless this replica is the Raft leader.
	nextTick hlc.Instant
	// unpausedSince is the start of the time in which the leader has run without a pause.
	// A missing message before it says nothing about other nodes.
	unpausedSince hlc.Instant
}

// resetFailures ends the backoff once the group has a leader.
func (e *election) resetFailures() { e.failureCount, e.wasCandidate = 0, false }

func (r *replica) recordContact(message *raftpb.Message, now hlc.Instant) {
	r.election.receivedAt[state.MemberID(message.From)] = now
	if (message.Type == raftpb.MsgApp || message.Type == raftpb.MsgHeartbeat) && message.Term >= r.group.GetHardState().Term {
		r.election.lastLeader, r.election.leaderContactAt = state.MemberID(message.From), now
		r.election.resetFailures()
		r.scheduleElection(now, r.config.ElectionTimeout)
	}
}

// recordVoteRequest gives the voters time to answer. A campaign before that would discard their votes.
func (r *replica) recordVoteRequest(now hlc.Instant) {
	r.election.votesRequestedAt = now
	r.election.deadline = max(r.election.deadline, now.Add(r.config.GetMaxRoundTrip()))
}

// hasWorkingLeader reports whether this replica leads, or has recently heard a leader other than the sender of preVote.
// Half of ElectionTimeout lets the followers of a failed leader agree that it is gone.
func (r *replica) hasWorkingLeader(preVote *raftpb.Message, now hlc.Instant) bool {
	lead := r.group.GetStatus().Lead
	return lead == uint64(r.id) || lead != raft.None && lead != preVote.From && now.Sub(r.election.leaderContactAt) < r.config.ElectionTimeout/2
}

// scheduleElection staggers the voters by rank, so that one has won before the next campaigns.
func (r *replica) scheduleElection(now hlc.Instant, timeout time.Duration) {
	rank := 0
	for _, id := range r.voters.ListAll() {
		if id < r.id && id != r.election.lastLeader {
			rank++
		}
	}
	// Voters that disagree about the last leader can share a rank, and then split the vote until jitter parts them.
	maxJitter := r.config.ElectionStagger/8 + r.config.ElectionTimeout*time.Duration(min(r.election.failureCount, 1))
	jitter := time.Duration(r.random.Int64N(int64(maxJitter) + 1))
	r.election.deadline = now.Add(timeout + time.Duration(rank)*r.config.ElectionStagger + jitter)
}

// processElection campaigns or ticks, and returns the next deadline.
func (r *replica) processElection(now hlc.Instant) hlc.Instant {
	e := &r.election
	role := r.group.GetStatus().RaftState
	if role == raft.StateLeader {
		if now >= e.nextTick {
			r.tickLeader(now)
		}
		return e.nextTick
	}
	e.nextTick, e.unpausedSince = 0, 0
	e.wasCandidate = e.wasCandidate || role == raft.StateCandidate
	if now < e.deadline {
		return e.deadline
	}
	// A replica with a stalled disk would be a useless leader.
	if r.voters.GetRole(r.id) != state.RoleNonVoter && r.writer.getSyncDuration(now) < r.config.TickInterval && !r.guard.IsBehindVerifier() {
		if r.guard.CheckLogBeforeCampaign(); r.err != nil {
			return hlc.Never
		}
		if e.wasCandidate {
			e.failureCount++ // The vote was split, or the voters' disks are slower than the timeout.
			e.wasCandidate = false
		}
		if e.campaignReason = "the group had no leader"; e.leaderContactAt != 0 {
			e.campaignReason = fmt.Sprintf("no message from the leader, node %d, for %v", e.lastLeader.GetNodeID(), now.Sub(e.leaderContactAt).Round(time.Millisecond))
		}
		r.group.Campaign()
	}
	r.scheduleElection(now, r.config.ElectionTimeout*time.Duration(min(1+e.failureCount, maxElectionBackoff)))
	return e.deadline
}

func (r *replica) tickLeader(now hlc.Instant) {
	e := &r.election
	if e.nextTick == 0 {
		e.quorumExpectedAt = now.Add(min(now.Sub(e.votesRequestedAt), r.config.GetMaxRoundTrip()))
	}
	if e.nextTick == 0 || now.Sub(e.nextTick) > r.config.HeartbeatInterval {
		if e.unpausedSince = now; e.nextTick != 0 {
			r.Logger.Warn("the system leader's thread was delayed, which can cause an election", "delay", now.Sub(e.nextTick))
		}
	}
	e.nextTick, e.leaderContactAt = now.Add(r.config.TickInterval), 0
	e.resetFailures()
	r.scheduleElection(now, r.config.ElectionTimeout)
	r.group.SendHeartbeats()
	// Followers that still hear this leader start their own timeout only after it has stepped down, and both must fit in a TTL.
	switch since := now.Add(-r.config.ElectionTimeout); {
	case max(e.unpausedSince, e.quorumExpectedAt) < since && !r.voters.HasQuorum(func(id state.MemberID) bool { return r.hasHeardSince(id, since) }):
		r.stepDown("no majority of voters answers")
	case r.leader != nil:
		r.leader.HandleTick(now)
		r.hasSuccessor.Store(r.leader.HasSuccessor())
		r.isForming.Store(r.leader.IsForming())
	case len(r.voters.Current) > 1 && r.IsDiskStalled(now):
		r.stepDown("the disk stalled before the term's first entry applied")
	}
}

func (r *replica) IsResponsive(id state.MemberID, now hlc.Instant) bool {
	return r.hasHeardSince(id, now.Add(-r.config.StallTimeout))
}

func (r *replica) hasHeardSince(id state.MemberID, since hlc.Instant) bool {
	receivedAt, isKnown := r.election.receivedAt[id]
	return id == r.id || isKnown && receivedAt >= since
}

// CommitLoggedChange commits the log through the entry that the sender of a pre-vote or its reply has applied,
// if a membership change is pending. raftutil.AttachApplied says why.
func (r *replica) CommitLoggedChange(message *raftpb.Message) {
	r.HandleReady()
	index, term := raftutil.GetApplied(message)
	id := kvreplica.EntryID{Index: meta.LogIndex(index), Term: meta.Term(term)}
	if index > r.group.GetHardState().Commit && r.group.HasPendingConfigChange() && r.group.CommitEntry(id, meta.ReplicaID(message.From)) {
		r.group.ForgetLeader() // Raft has taken the sender for one.
	}
}

func (r *replica) stepDown(reason string) {
	r.Logger.Warn("gave up leadership of the system group", "reason", reason)
	r.group.StepDown()
	r.stopLeading()
}

// FindResponsiveLeader returns the node that leads, as far as this replica has heard lately, or zero.
func (r *replica) FindResponsiveLeader(now hlc.Instant) meta.NodeID {
	if id := state.MemberID(r.group.GetStatus().Lead); r.IsResponsive(id, now) {
		return id.GetNodeID()
	}
	return 0
}
