package store

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// closer holds what a node needs to close one timestamp for all its ranges.
type closer struct {
	*environment
	replicas     *replicaIndex
	scheduler    *scheduler
	health       *health
	exclusions   *restartcheck.Exclusions
	peers        *peerSet
	availability *availability
	views        *viewPublisher

	nextAt   hlc.Instant
	sequence closedts.Sequence
	// changed lists the replicas that have appended, or started or ceased to serve, since the last interval.
	changed []changedReplica
}

// changedReplica can be sorted without a visit of the replica. order keeps two replicas of one range in the order of their changes.
type changedReplica struct {
	rangeID meta.RangeID
	order   int
	replica *localReplica
}

// markChanged puts the replica in the next update.
func (cl *closer) markChanged(r *localReplica) {
	if !r.isChanged {
		r.isChanged = true
		cl.changed = append(cl.changed, changedReplica{r.getRangeID(), len(cl.changed), r})
	}
}

// closeInterval closes the present for every range that this node serves. It waits for no write, disk
// or peer, and costs O(changed ranges + peers). Writes get their timestamp and their index in one step
// on this thread, so every write at or below the closed timestamp is at or below its range's last index.
func (cl *closer) closeInterval() {
	closed := cl.clock.Close(cl.health.liveness.Expiration)
	slices.SortFunc(cl.changed, func(a, b changedReplica) int { return cmp.Or(cmp.Compare(a.rangeID, b.rangeID), a.order-b.order) })
	for changed := range visitPrefetched(cl.changed, partDescriptor|partLeadership, func(c *changedReplica) *localReplica { return c.replica }) {
		changed.replica.isChanged = false
		cl.announceLastIndex(changed.replica)
	}
	clear(cl.changed)
	cl.changed = cl.changed[:0]
	cl.sequence++
	cl.nextAt = cl.now.Add(cl.config.CloseInterval)

	for _, p := range cl.peers.All {
		isRequested := p.Status.SharesRanges && cl.peers.HasRecentUpdate(p)
		if p != cl.peers.Self && p.SharedRanges.GetCount() == 0 && !p.Sender.HasChanges() && !isRequested {
			continue
		}
		update := p.Sender.BuildUpdate(cl.health.liveness.Epoch, cl.sequence, closed)
		if p == cl.peers.Self {
			cl.receiveUpdate(p, &update)
		} else {
			cl.sendPeerUpdate(p, update)
		}
	}
}

// announceLastIndex brings the range's entry up to date on the stream of each node that has, or had, a replica.
func (cl *closer) announceLastIndex(r *localReplica) {
	var current *meta.Descriptor
	if cl.availability.isServing(r) {
		current = r.state.Descriptor
		for _, member := range current.Replicas {
			cl.peers.GetPeer(member.NodeID).Sender.Announce(current.RangeID, r.group.GetLastIndex())
		}
	}
	if r.announced != nil && r.announced != current {
		for _, member := range r.announced.Replicas {
			if current == nil || !hasNode(current, member.NodeID) {
				cl.peers.GetOrCreate(member.NodeID).Sender.Withdraw(r.getRangeID())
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
func (cl *closer) receiveUpdate(p *peers.Peer, update *closedts.Update) {
	// After a fatal error no view is published, so the streams that the views follow must not advance.
	if cl.err != nil || update.Epoch == 0 || p.Stream != nil && update.Epoch < p.Stream.GetEpoch() {
		return
	}
	if p.Stream == nil || update.Epoch > p.Stream.GetEpoch() {
		ended := p.Stream
		p.Stream = closedts.NewStream(closedts.StreamID{Sender: p.ID, Epoch: update.Epoch})
		if ended != nil {
			cl.handleAnnouncements(ended.ListRanges())
		}
	}
	if update.IsFull() && p != cl.peers.Self {
		cl.counts.FullUpdateCount++
	}
	cl.deps.Time.RecordClosed(update.Closed)
	p.Stream.Receive(update, cl.handleAnnouncements)
}

func (cl *closer) handleAnnouncements(rangeIDs []meta.RangeID) {
	getReplica := func(rangeID *meta.RangeID) *localReplica { return cl.replicas.GetReplica(*rangeID) }
	for rangeID := range visitPrefetched(rangeIDs, partDescriptor|partView, getReplica) {
		if r := getReplica(rangeID); r != nil && r.isInstalled() {
			cl.handleAnnouncement(r)
		}
	}
}

func (cl *closer) handleAnnouncement(r *localReplica) {
	cl.views.followLeaseholder(r)
	cl.views.publishView(r)
	if index, isAnnounced := r.history.GetAnnouncedIndex(); !isAnnounced {
		cl.scheduler.requestReconcile(r)
	} else if index > r.state.AppliedIndex {
		cl.scheduler.awaitProgress(r, cl.now.Add(retransmitTimeout))
	} else {
		r.recordProgress()
	}
}

func (r *localReplica) followPeer(p *peers.Peer) {
	if r.followed != nil {
		r.followed.FollowerCount--
		r.followed = nil
	}
	if p != nil {
		if index, isAnnounced := p.Stream.GetIndex(r.getRangeID()); isAnnounced {
			r.followed = p
			p.FollowerCount++
			r.history.Follow(p.Stream, index, r.state.AppliedIndex)
			return
		}
	}
	r.history.Follow(nil, 0, r.state.AppliedIndex)
}
