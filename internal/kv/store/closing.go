package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// closer holds what a node needs to close one timestamp for all its ranges.
type closer struct {
	nextAt   hlc.Instant
	sequence closedts.Sequence
	// changed lists the replicas that have appended, or started or ceased to serve, since the last interval.
	changed []*localReplica
	saver   watermarkSaver
}

// markChanged puts the replica in the next update.
func (r *localReplica) markChanged() {
	if !r.isChanged {
		r.isChanged = true
		r.store.closing.changed = append(r.store.closing.changed, r)
	}
}

// closeInterval closes the present for every range that this node serves. It waits for no write, disk
// or peer, and costs O(changed ranges + peers). Writes get their timestamp and their index in one step
// on this thread, so every write at or below the closed timestamp is at or below its range's last index.
func (s *Store) closeInterval() {
	closed := s.clock.Close(s.health.liveness.Expiration)
	for r := range visitReplicasPrefetched(s.closing.changed, partDescriptor|partLeadership) {
		r.isChanged = false
		r.announceLastIndex()
	}
	clear(s.closing.changed)
	s.closing.changed = s.closing.changed[:0]
	s.closing.sequence++
	s.closing.nextAt = s.now.Add(s.config.CloseInterval)

	for _, p := range s.peers.all {
		isRequested := p.status.sharesRanges && s.hasRecentBeacon(p)
		if p != s.peers.self && len(p.replicas) == 0 && !p.sender.HasChanges() && !isRequested {
			continue
		}
		update := p.sender.BuildUpdate(s.health.liveness.Epoch, s.closing.sequence, closed)
		if p == s.peers.self {
			s.receiveUpdate(p, &update)
		} else {
			s.sendBeacon(p, update)
		}
	}
}

// announceLastIndex brings the range's entry up to date on the stream of each node that has, or had, a replica.
func (r *localReplica) announceLastIndex() {
	var current *meta.Descriptor
	if r.isServing() {
		current = r.state.Descriptor
		for _, member := range current.Replicas {
			r.store.peers.getPeer(member.NodeID).sender.Announce(current.RangeID, r.group.GetLastIndex())
		}
	}
	if r.announced != nil && r.announced != current {
		for _, member := range r.announced.Replicas {
			if current == nil || !hasNode(current, member.NodeID) {
				r.store.peers.getOrCreate(member.NodeID).sender.Withdraw(r.getRangeID())
			}
		}
	}
	r.announced = current
}

func hasNode(descriptor *meta.Descriptor, nodeID meta.NodeID) bool {
	_, isMember := descriptor.FindNode(nodeID)
	return isMember
}

// receiveUpdate costs O(entries of the update): unchanged ranges read the timestamp from the stream.
func (s *Store) receiveUpdate(p *peer, update *closedts.Update) {
	// After a fatal error no view is published, so the streams that the views follow must not advance.
	if s.err != nil || update.Epoch == 0 || p.stream != nil && update.Epoch < p.stream.GetEpoch() {
		return
	}
	if p.stream == nil || update.Epoch > p.stream.GetEpoch() {
		ended := p.stream
		p.stream = closedts.NewStream(closedts.StreamID{Sender: p.id, Epoch: update.Epoch})
		if ended != nil {
			s.handleAnnouncements(ended.ListRanges())
		}
	}
	if update.IsFull() && p != s.peers.self {
		s.counts.FullUpdateCount++
	}
	p.stream.Receive(update, s.handleAnnouncements)
}

func (s *Store) handleAnnouncements(rangeIDs []meta.RangeID) {
	getReplica := func(rangeID *meta.RangeID) *localReplica { return s.replicas.getReplica(*rangeID) }
	for rangeID := range visitPrefetched(rangeIDs, partDescriptor|partView, getReplica) {
		if r := getReplica(rangeID); r != nil && r.isInstalled() {
			r.handleAnnouncement()
		}
	}
}

func (r *localReplica) handleAnnouncement() {
	r.followLeaseholder()
	r.publishView()
	if index, isAnnounced := r.history.GetAnnouncedIndex(); !isAnnounced {
		r.requestReconcile()
	} else if index > r.state.AppliedIndex {
		r.wakeAfter(retransmitTimeout)
	}
}

// followLeaseholder takes the replica's promises from the stream of the node and epoch that its
// applied lease names. Promises from any other sender wait on their stream until their lease applies.
func (r *localReplica) followLeaseholder() {
	holder := r.state.Lease.Holder
	p := r.store.peers.getPeer(holder.NodeID)
	if p == nil || p.stream == nil || p.stream.GetEpoch() != holder.Epoch {
		p = nil
	}
	r.followPeer(p)
}

func (r *localReplica) followPeer(p *peer) {
	if r.followed != nil {
		r.followed.followerCount--
		r.followed = nil
	}
	if p != nil {
		if index, isAnnounced := p.stream.GetIndex(r.getRangeID()); isAnnounced {
			r.followed = p
			p.followerCount++
			r.history.Follow(p.stream, index, r.state.AppliedIndex)
			return
		}
	}
	r.history.Follow(nil, 0, r.state.AppliedIndex)
}
