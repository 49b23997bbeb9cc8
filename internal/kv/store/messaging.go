package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// dispatcher decodes the messages of peers, and passes each to the part that handles it.
type dispatcher struct {
	*environment
	replicas     *replicaIndex
	outboxes     *outboxSet
	outgoing     *snapshot.Sender
	incoming     *snapshot.Receiver
	confirmer    *confirmer
	roles        *roleTracker
	merger       *rangeMerger
	mergeReports *mergeReporter
	splitter     *splitter
	elector      *elector
	leases       *leaseManager
	mover        *replicaMover
	sources      *snapshotSource
	replicator   *replicator
	checks       *restartChecks
	early        *earlyVerifiers
	certifier    *certifier
	lifecycle    *lifecycle

	envelopes [prefetch.GroupSize]envelope
}

func (r *localReplica) findRecipient(id meta.ReplicaID) (meta.Replica, bool) {
	if member, isMember := r.state.Descriptor.FindReplica(id); isMember {
		return member, true
	}
	if i := slices.IndexFunc(r.unlistedSenders, func(sender meta.Replica) bool { return sender.ID == id }); i >= 0 {
		return r.unlistedSenders[i], true
	}
	return meta.Replica{}, false
}

// recordSender lets replies reach a replica that was added after the applied descriptor.
func (r *localReplica) recordSender(sender meta.Replica) {
	if _, isKnown := r.findRecipient(sender.ID); !isKnown {
		r.unlistedSenders = append(r.unlistedSenders, sender)
	}
}

// admitSender takes the sender's health.startEpoch.
// A delayed message of an earlier process would be missing from the reports that the current one relies on.
func (dp *dispatcher) admitSender(p *peers.Peer, startEpoch meta.Epoch) bool {
	dp.replicator.recordStartEpoch(p, startEpoch)
	isEarlierProcess := startEpoch != 0 && startEpoch < p.StartEpoch
	return !isEarlierProcess
}

// handleEnvelopes takes ownership of payload. It skips the envelopes that it cannot decode, and returns the first such error.
func (dp *dispatcher) handleEnvelopes(p *peers.Peer, payload []byte) error {
	defer bufferpool.RecycleBuffer(payload)
	decoder := wire.NewDecoder(payload)
	header := peers.DecodeHeader(decoder)
	if decoder.Err() != nil || !dp.admitSender(p, header.StartEpoch) {
		return decoder.Err()
	}
	p.RecordHeader(&header, dp.now)
	group, isExcluded := &dp.envelopes, dp.certifier.isFromExcludedEpoch(p, &header)
	if isExcluded {
		dp.certifier.reportReadmission(p)
	}
	usedCount := 0
	var firstErr error
	for decoder.HasMore() {
		count := 0
		for count < len(group) && decoder.HasMore() {
			if err := group[count].decodeFrom(decoder); err == nil {
				count++
			} else if firstErr == nil {
				firstErr = err
			}
		}
		for e := range visitPrefetched(group[:count], partsForMessages, func(e *envelope) *localReplica { return dp.replicas.GetReplica(e.rangeID) }) {
			if !isExcluded || envelopeTypes[e.kind].ignoresExclusion {
				dp.routeEnvelope(p.ID, e)
			}
		}
		usedCount = max(usedCount, count)
	}
	clear(group[:usedCount])
	return firstErr
}

// routeEnvelope never creates a replica. Only a split or a snapshot does, so every replica has data,
// and no split can meet Raft state that already exists.
func (dp *dispatcher) routeEnvelope(from meta.NodeID, e *envelope) {
	r := dp.replicas.GetReplica(e.rangeID)
	sender := meta.Replica{NodeID: from, ID: e.from}
	isReply := envelopeTypes[e.kind].isAbsenceReply
	switch {
	case !dp.outboxes.canExchange(from, e.kind):
	case envelopeTypes[e.kind].isForNode:
		envelopeTypes[e.kind].handle(dp, r, sender, e)
	case r == nil:
		dp.early.requestEarlyReports(sender, e)
		if !isReply {
			dp.outboxes.sendEnvelope(from, &envelope{kind: envelopeNotFound, rangeID: e.rangeID, from: e.to, to: e.from})
		}
	case e.to > r.group.GetID():
		// The range has added this node again, so it must have removed the old replica first.
		dp.lifecycle.handleInferredRemoval(r, sender)
	case e.to < r.group.GetID() || r.isRemoved() || !r.isInstalled():
	case r.state.Descriptor.HasRemoved(e.from) && !isReply:
		dp.outboxes.sendRemovalNotice(r, sender)
	default:
		dp.handleEnvelope(r, sender, e)
	}
}

func (dp *dispatcher) handleEnvelope(r *localReplica, sender meta.Replica, e *envelope) {
	if r.check != nil && !dp.checks.admitEnvelope(r, sender, e) {
		return
	}
	envelopeTypes[e.kind].handle(dp, r, sender, e)
}

func (dp *dispatcher) handleSnapshotMessage(from meta.NodeID, payload []byte) error {
	m, err := snapshot.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if m.IsReply() {
		dp.outgoing.HandleReply(from, m)
	} else {
		dp.incoming.HandleMessage(from, m)
	}
	return nil
}
