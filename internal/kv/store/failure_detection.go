package store

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// peerRetention is how long a silent node that shares no range is remembered.
const peerRetention = 10 * time.Second

// detectFailures runs once per interval, in O(peers).
func (s *Store) detectFailures() {
	// Time in which this node itself did not run says nothing about its peers.
	stoppedFor := max(s.now.Sub(s.closing.nextAt), 0)
	s.peers.all = slices.DeleteFunc(s.peers.all, func(p *peer) bool {
		if p == s.peers.self {
			return false
		}
		if p.receivedAt != 0 && stoppedFor > s.config.CloseInterval {
			p.receivedAt = min(p.receivedAt.Add(stoppedFor), s.now)
		}
		s.refreshPeer(p)
		isUnused := len(p.replicas) == 0 && p.followerCount == 0 && !p.sender.HasChanges() && s.now.Sub(p.receivedAt) > peerRetention
		if isUnused {
			s.peers.forgetPeer(p.id)
		}
		return isUnused
	})
	s.checkDiskStall()
	s.checkCutOff()
	s.updateWitnessChecks()
	s.resumeElections()
}

func (s *Store) hasRecentBeacon(p *peer) bool {
	return p.receivedAt != 0 && s.now.Sub(p.receivedAt) < s.config.PeerTimeout
}

// getSuspicionTime returns when a peer's silence becomes too long for it to be given a lease. That is well before
// it counts as failed, because a wrong suspicion costs only a repeated transfer.
func (s *Store) getSuspicionTime(nodeID meta.NodeID) hlc.Instant {
	if p := s.peers.getPeer(nodeID); p != nil && p.isLive {
		return p.receivedAt.Add(s.config.PeerTimeout / 2)
	}
	return 0
}

// refreshPeer wakes the shared ranges once when a peer fails or returns. A peer that stays dead costs nothing per range.
func (s *Store) refreshPeer(p *peer) {
	isLive := s.hasRecentBeacon(p) && p.status.isAvailable && !s.exclusions.isExcluded(p.id)
	isServing := isLive && p.stream != nil && !s.hasEpochEnded(p.id, p.stream.GetEpoch())
	if isLive == p.isLive && isServing == p.isServing {
		return
	}
	if isLive && !p.isLive {
		p.liveSince = s.now
	} else if !isLive && p.isLive {
		p.failedAt = s.now
		s.incoming.AbandonTransfers(p.id)
	}
	p.isLive, p.isServing = isLive, isServing
	for _, rangeID := range slices.Sorted(maps.Keys(p.replicas)) {
		p.replicas[rangeID].requestReconcile()
	}
}

func (s *Store) hasEpochEnded(nodeID meta.NodeID, epoch meta.Epoch) bool {
	record, _ := s.deps.Cluster.GetNode(nodeID)
	return record.Epoch > epoch
}

// isAcceptingLeases reports whether a node is live and will take leases.
func (s *Store) isAcceptingLeases(nodeID meta.NodeID) bool {
	if nodeID == s.config.NodeID {
		return s.acceptsLeases()
	}
	p := s.peers.getPeer(nodeID)
	return p != nil && p.isServing && p.status.acceptsLeases
}

// hasLiveQuorum reports whether a quorum of the descriptor's voters is live, this node included.
func (s *Store) hasLiveQuorum(descriptor *meta.Descriptor) bool {
	return descriptor.HasQuorum(func(member meta.Replica) bool { return s.peers.isLive(member.NodeID) })
}
