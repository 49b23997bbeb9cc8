package raftdriver

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// maxDirectFollowers covers four read-only regions, or one with standbys. A ballot has a bit for the leader and for each.
const maxDirectFollowers = 7

// directProgress is what a direct leader knows of a follower's log.
type directProgress struct {
	// match is the last index that the follower has acknowledged in this term.
	match     meta.LogIndex
	id        meta.ReplicaID
	isLearner bool
	// isPaused means that the follower gets no appends. Otherwise it has been sent every entry, or will be by the next Ready.
	isPaused bool
}

// directLeader is the state of modeDirectLeader, in which:
//
//   - All entries after the commit index have the leader's term, so a quorum's match commits them.
//   - The configuration is not joint, no change of it is pending, and the leadership is not being transferred.
//   - Every follower that is being probed or sent a snapshot is paused, and no other has a full window.
type directLeader struct {
	// electedAfter is the last entry before the term, which was committed then. It is zero if a Raft node has led in the term.
	electedAfter  replica.EntryID
	followerCount uint8
	followers     [maxDirectFollowers]directProgress
}

func (l *directLeader) getFollowers() []directProgress { return l.followers[:l.followerCount] }

// getAssumedMatch returns the index after which the appends to an unpaused follower are in flight.
func (l *directLeader) getAssumedMatch(follower *directProgress) meta.LogIndex {
	return max(follower.match, l.electedAfter.Index)
}

// findFollower returns the follower with the given ID and the set of only that follower, or nil.
func (l *directLeader) findFollower(id meta.ReplicaID) (*directProgress, recipientSet) {
	for i := range l.followerCount {
		if l.followers[i].id == id {
			return &l.followers[i], 1 << i
		}
	}
	return nil, 0
}

func (l *directLeader) selectUnpaused() (set recipientSet) {
	for i, follower := range l.getFollowers() {
		if !follower.isPaused {
			set |= 1 << i
		}
	}
	return set
}

// isOnQuorum reports whether the leader and the voters that have acknowledged index are a majority.
// The leader counts even before its sync, because nothing is sent or applied before that.
func (l *directLeader) isOnQuorum(index meta.LogIndex) bool {
	balance := 1
	for _, follower := range l.getFollowers() {
		switch {
		case follower.isLearner:
		case follower.match >= index:
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// commitIfOnQuorum announces a new commit index to the followers, as Raft does.
func (g *Group) commitIfOnQuorum(index meta.LogIndex) {
	if index > g.directCommit && g.leader.isOnQuorum(index) {
		g.directCommit = index
		g.pending.appends |= g.leader.selectUnpaused()
	}
}

// isWithinWindow reports whether the unacknowledged entries of every unpaused follower are within 1/divisor of Raft's limits.
func (g *Group) isWithinWindow(divisor int) bool {
	for _, follower := range g.leader.getFollowers() {
		match := g.leader.getAssumedMatch(&follower)
		isMeasurable := match >= g.Log.compactedIndex
		if !follower.isPaused && (!isMeasurable || int(g.lastIndex-match) >= maxInflightMessages/divisor) {
			return false
		}
	}
	return int(g.Log.sizeBytes) < maxInflightBytes/divisor
}

func (g *Group) proposeDirectly(data []byte) meta.LogIndex {
	g.lastIndex++
	g.Log.stageEntry(&raftpb.Entry{Term: g.hardState.Term, Index: uint64(g.lastIndex), Data: data})
	g.pending.appends |= g.leader.selectUnpaused()
	g.commitIfOnQuorum(g.lastIndex)
	return g.lastIndex
}

// stepDirectLeader reports whether it has handled message: a positive reply that calls for no retransmission.
func (g *Group) stepDirectLeader(message *raftpb.Message) bool {
	follower, recipient := g.leader.findFollower(meta.ReplicaID(message.From))
	isReply := message.Type == raftpb.MsgAppResp || message.Type == raftpb.MsgHeartbeatResp
	if follower == nil || !isReply || message.Reject || message.Term != g.hardState.Term {
		return false
	}
	acknowledged := meta.LogIndex(message.Index) // It is zero in the reply to a heartbeat.
	if acknowledged > g.Log.GetLastIndex() || message.Type == raftpb.MsgAppResp && acknowledged < g.leader.electedAfter.Index {
		return false
	}
	if follower.isPaused && acknowledged != g.lastIndex && !g.sendMissingEntries(follower, acknowledged) {
		return false
	}
	if follower.isPaused || message.Type == raftpb.MsgHeartbeatResp && follower.match < g.lastIndex {
		// An empty append brings the commit index, and its rejection reveals a lost one.
		g.pending.appends |= recipient
	}
	if follower.isPaused = false; acknowledged > follower.match {
		follower.match = acknowledged
		g.commitAcknowledged()
	}
	return true
}

// sendMissingEntries sends a paused follower the entries after acknowledged, and returns false unless one message holds them.
func (g *Group) sendMissingEntries(follower *directProgress, acknowledged meta.LogIndex) bool {
	logTerm, err := g.Log.getTerm(acknowledged)
	if err != nil || acknowledged < follower.match || g.Log.sizeBytes > maxMessageBytes || g.lastIndex-acknowledged >= maxInflightMessages/2 {
		return false
	}
	g.messages = append(g.messages, raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(g.id), To: uint64(follower.id), Term: g.hardState.Term, Commit: uint64(g.directCommit),
		Index: uint64(acknowledged), LogTerm: uint64(logTerm), Entries: slices.Clone(g.Log.GetEntriesAfter(acknowledged)),
	})
	return true
}

func (g *Group) commitAcknowledged() {
	for _, follower := range g.leader.getFollowers() {
		g.commitIfOnQuorum(follower.match)
	}
}

// loadDirectLeader copies the progress of the node to g.leader, and reports whether the conditions of directLeader hold.
// It leaves half of the window as hysteresis.
func (g *Group) loadDirectLeader(status *raft.BasicStatus) bool {
	descriptor := g.state.Descriptor
	isStable := status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && meta.Term(status.Term) == g.state.AppliedTerm
	if !isStable || descriptor.IsJoint() || g.HasPendingConfigChange() || len(descriptor.Replicas) > maxDirectFollowers+1 {
		return false
	}
	g.leader = directLeader{}
	g.node.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := meta.ReplicaID(nodeID); id != g.id {
			isPaused := progress.State != tracker.StateReplicate && id == g.unreachableID
			isStable = isStable && (isPaused || progress.State == tracker.StateReplicate && meta.LogIndex(progress.Next) == g.lastIndex+1)
			g.leader.followers[g.leader.followerCount] = directProgress{
				match: meta.LogIndex(progress.Match), id: id, isLearner: progress.IsLearner, isPaused: isPaused,
			}
			g.leader.followerCount++
		}
	})
	// After a replica change, the commit index may still rest on a quorum of the previous voters.
	return isStable && g.leader.isOnQuorum(meta.LogIndex(status.Commit)) && g.isWithinWindow(2)
}
