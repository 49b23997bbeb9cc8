package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// A degraded leader's transfer can wait for seconds on its Raft connections, behind lost packets or a queue.
// Its updates have other connections, and show that it has stopped serving the range. The followers then run an ordinary
// takeover instead of waiting for the transfer (journal/stalled-handovers.md).

// isLeaderResigning reports whether leaderNodeID has a degraded network, is less healthy than this node,
// does not announce r's range, and is not needed for a quorum.
func (ps *peerSet) isLeaderResigning(r *localReplica, leaderNodeID meta.NodeID) bool {
	p, detector := ps.GetPeer(leaderNodeID), &ps.health.detector
	if p == nil || !p.HasDegradedNetwork() || !p.IsServing() || detector.IsImpaired() || detector.IsDegraded() && !p.Status.IsImpaired {
		return false
	}
	_, isAnnounced := p.Stream.GetIndex(r.getRangeID())
	return !isAnnounced && r.state.Descriptor.HasQuorum(func(member meta.Replica) bool {
		return member.NodeID != leaderNodeID && ps.IsReplicaLive(member.NodeID, r.getRangeID())
	})
}

// isHandoverStalled reports whether r's last leader is resigning, and its Raft messages are late here or at another follower.
func (ps *peerSet) isHandoverStalled(r *localReplica) bool {
	leaderNodeID := r.search.Leader.NodeID
	return ps.isLeaderResigning(r, leaderNodeID) && (ps.GetPeer(leaderNodeID).RaftStream.GetDelay() > 0 || r.search.IsCampaigning())
}

// isStalledLeader reports whether r seeks a successor of sender, whose handover is stalled.
func (el *elector) isStalledLeader(r *localReplica, sender meta.Replica) bool {
	return r.search.IsActive() && sender.ID == r.search.Leader.ID && el.peers.isHandoverStalled(r)
}

func (el *elector) isInFirstCampaign(r *localReplica) bool {
	return r.search.IsCampaigning() && !r.search.HasRetried() && el.describeCandidacy(r).IsCandidate
}
