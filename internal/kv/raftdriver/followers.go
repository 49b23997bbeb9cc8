package raftdriver

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ConfirmationRound numbers the requests with which a leader, within one term, asks its voters for their term.
type ConfirmationRound uint64

// Follower is what a leader knows of another replica, beyond Raft's own progress.
type Follower struct {
	meta.Replica
	// Applied is the index that the follower last reported, or zero if it has not reported in this term.
	Applied meta.LogIndex
	// WaitingSince is when the follower last advanced, fell behind or was sent a heartbeat.
	WaitingSince hlc.Instant
	// CatchUpIndex is the leader's applied index at the delivery of the last snapshot to the follower, or zero.
	CatchUpIndex meta.LogIndex
	// WithheldIndex is an entry that the follower was not sent because its disk was full, or zero.
	WithheldIndex meta.LogIndex
	// ConfirmedRound is the last round in which the follower had seen no term above the leader's.
	ConfirmedRound ConfirmationRound
	// IsCatchingUp is true while the follower's compacted entries, or a snapshot in their place, are queued or being sent.
	IsCatchingUp bool
	// sentCommit is the highest commit index that the appends sent so far let the follower reach.
	sentCommit meta.LogIndex
}

// Followers tracks the other replicas of a range for one term of its leader.
type Followers []Follower

// Update returns the followers of descriptor, keeping what is known of those that remain.
func (f Followers) Update(descriptor *meta.Descriptor, leader meta.ReplicaID) Followers {
	next := make(Followers, 0, len(descriptor.Replicas)-1)
	for _, member := range descriptor.Replicas {
		if member.ID == leader {
			continue
		}
		var follower Follower
		if known := f.Find(member.ID); known != nil {
			follower = *known
		}
		follower.Replica = member
		next = append(next, follower)
	}
	return next
}

// Find returns the follower with the given ID, or nil.
func (f Followers) Find(id meta.ReplicaID) *Follower {
	for i := range f {
		if f[i].ID == id {
			return &f[i]
		}
	}
	return nil
}

// hasQuorum reports whether the leader and the followers for which isCounted is true are a quorum of descriptor.
func (f Followers) hasQuorum(descriptor *meta.Descriptor, isCounted func(*Follower) bool) bool {
	return descriptor.HasQuorum(func(member meta.Replica) bool {
		follower := f.Find(member.ID)
		return follower == nil || isCounted(follower) // The one member that is no follower is the leader.
	})
}

// HasConfirmed reports whether a quorum of descriptor has confirmed round, or a later one.
func (f Followers) HasConfirmed(descriptor *meta.Descriptor, round ConfirmationRound) bool {
	return f.hasQuorum(descriptor, func(follower *Follower) bool { return follower.ConfirmedRound >= round })
}

// GetMajorityApplied returns the highest index that the leader and a quorum of descriptor have applied.
func (f Followers) GetMajorityApplied(descriptor *meta.Descriptor, leaderApplied meta.LogIndex) meta.LogIndex {
	isAppliedOnQuorum := func(index meta.LogIndex) bool {
		return f.hasQuorum(descriptor, func(follower *Follower) bool { return follower.Applied >= index })
	}
	if isAppliedOnQuorum(leaderApplied) {
		return leaderApplied
	}
	var highest meta.LogIndex
	for i := range f {
		if index := f[i].Applied; index > highest && isAppliedOnQuorum(index) {
			highest = index
		}
	}
	return highest
}

// ResendCommit lets the next empty append through, because an earlier message may have been lost.
func (f *Follower) ResendCommit() { f.sentCommit = 0 }

// PrepareAppend applies early commit to an append from a Ready that is already synced,
// and reports whether the message is still worth sending.
//
// With exactly three voters, the leader and one voting follower are a majority. So a follower that
// syncs an entry of the leader's term, which the leader synced first, knows that it is committed:
// it can apply it and say so in its first reply. The later commit broadcast then tells it nothing.
func (g *Group) PrepareAppend(message *raftpb.Message, follower *Follower) bool {
	lastIndex := meta.LogIndex(message.Index) + meta.LogIndex(len(message.Entries))
	if len(message.Entries) > 0 && g.canCommitEarly(lastIndex, meta.Term(message.Term), follower) {
		message.Commit = max(message.Commit, uint64(lastIndex))
	}
	if g.configIndex <= lastIndex && g.canCommitGrowthEarly(meta.Term(message.Term), follower) {
		message.Commit = max(message.Commit, uint64(g.configIndex))
	}
	commit := min(meta.LogIndex(message.Commit), lastIndex)
	hasNewContent := len(message.Entries) > 0 || commit > follower.sentCommit
	follower.sentCommit = max(follower.sentCommit, commit)
	return hasNewContent
}

func (g *Group) canCommitEarly(index meta.LogIndex, term meta.Term, follower *Follower) bool {
	// The log is consulted because a newer leader may have replaced the entry before it was synced.
	syncedTerm, err := g.Log.getTerm(index)
	descriptor := g.state.Descriptor
	return err == nil && syncedTerm == term &&
		follower.IsVoter() && descriptor.CountVoters() == 3 && !descriptor.IsJoint() && !g.HasPendingConfigChange()
}

// canCommitGrowthEarly reports whether follower's sync commits the pending replica change of a range that depends on one disk.
// The follower then never holds the change without knowing that it is committed, which would leave it waiting for a lost leader's vote.
func (g *Group) canCommitGrowthEarly(term meta.Term, follower *Follower) bool {
	if !g.isGrowing() {
		return false
	}
	changeTerm, err := g.Log.getTerm(g.configIndex)
	return err == nil && changeTerm == term &&
		g.state.Descriptor.HasQuorum(func(member meta.Replica) bool { return member.ID == g.id || member.ID == follower.ID })
}
