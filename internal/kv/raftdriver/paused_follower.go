package raftdriver

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// PauseReplication stops appends to a follower until it answers a heartbeat.
func (g *Group) PauseReplication(follower meta.ReplicaID) {
	g.unreachableID = follower
	if g.mode != modeDirectLeader {
		g.node.ReportUnreachable(uint64(follower))
		g.releaseNode()
	} else if progress, _ := g.leader.findFollower(follower); progress != nil {
		progress.isPaused = true
	}
}

// IsPaused reports whether the leader sends its new entries to follower only after a reply.
func (g *Group) IsPaused(follower meta.ReplicaID) bool {
	_, isPaused := g.getFollowerProgress(follower)
	return isPaused
}

// LacksCompactedEntries reports whether the leader's log cannot continue that of follower, which holds the entries through index.
// The owner then keeps it paused, and passes none of its replies to Step. So the group stays in its direct mode during the catch-up.
func (g *Group) LacksCompactedEntries(follower meta.ReplicaID, index meta.LogIndex) bool {
	if index >= g.Log.compactedIndex {
		return false
	}
	match, _ := g.getFollowerProgress(follower)
	return match < g.Log.compactedIndex
}

func (g *Group) getFollowerProgress(follower meta.ReplicaID) (match meta.LogIndex, isPaused bool) {
	if g.node != nil {
		progress := g.GetProgress(follower)
		return meta.LogIndex(progress.Match), progress.State != tracker.StateReplicate
	}
	if progress, _ := g.leader.findFollower(follower); progress != nil {
		return progress.match, progress.isPaused
	}
	return 0, false
}
