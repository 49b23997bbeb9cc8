package store

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// lifecycle creates, replaces and destroys replicas.
type lifecycle struct {
	*environment
	replicas  *replicaIndex
	scheduler *scheduler
	health    *health
	peers     *peerSet
	storage   *storage
	log       *logWriter
	views     *viewPublisher
	outboxes  *outboxSet
	closing   *closer
	compactor *logCompactor
	roles     *roleTracker
	waiting   *requestQueue
	splitter  *splitter
	checks    *restartChecks
	early     *earlyVerifiers
	retention *retainer
	sources   *snapshotSource
}

// addReplica registers a replica, which reserves its span. It is not readable until it publishes a view.
func (lf *lifecycle) addReplica(id meta.ReplicaID, machine *replica.Machine) *localReplica {
	r := &localReplica{machine: *machine}
	r.state, r.requestsDeletedAt = &r.machine.State, machine.State.LastWrite
	lf.highestThreshold = max(lf.highestThreshold, r.state.CollectionThreshold)
	r.group.Init(id, r.state, &lf.compactor.logBytes)
	lf.replicas.InsertReplica(r.state.Descriptor, r)
	lf.peers.LinkReplica(r.state.Descriptor)
	return r
}

// handleDescriptorChange updates what depends on the set of replicas.
func (lf *lifecycle) handleDescriptorChange(r *localReplica, previous *meta.Descriptor) {
	lf.peers.UnlinkReplica(previous)
	lf.peers.LinkReplica(r.state.Descriptor)
	r.unlistedSenders = nil
	lf.sources.releaseSecondCopies(r, previous)
	if r.leader != nil {
		r.updateFollowers()
	}
	lf.closing.markChanged(r)
	lf.scheduler.requestReconcile(r)
}

// installSnapshot replaces the replica's data and state. Readers continue meanwhile:
// what they may read under the restricted view is the same before and after.
func (lf *lifecycle) installSnapshot(r *localReplica, sn *snapshot.Snapshot) {
	previous := r.state.Descriptor
	if sn.After != 0 && sn.After != r.state.LastWrite {
		lf.recordFatalError(fmt.Errorf("a snapshot of range %d continues timestamp %d, but the last write is at %d", r.getRangeID(), sn.After, r.state.LastWrite))
		return
	}
	if sn.After != 0 {
		sn.State.CollectionThreshold = 0 // An increment removes no version.
	}
	sn.State.CollectionThreshold = max(sn.State.CollectionThreshold, r.state.CollectionThreshold)
	lf.highestThreshold = max(lf.highestThreshold, sn.State.CollectionThreshold)
	lf.retireOverlappedReplicas(&sn.State)
	narrower := sn.State.Descriptor
	if r.incomingDescriptor = nil; !previous.Span.ContainsSpan(narrower.Span) {
		narrower, r.splitOffSearch = previous, nil
	}
	lf.views.restrictView(r, narrower, sn.State.CollectionThreshold)

	lf.storage.commitBatch()
	lf.views.feed.RecordSnapshot(sn.State.Descriptor.Span, sn.State.LastWrite)
	if sn.IsStaged {
		lf.storage.publishStage(r, sn)
	} else {
		lf.storage.importBlocks(r, sn)
	}
	lf.storage.local.DeleteRequests(&r.machine, &r.savedRequests)
	r.machine, r.requestsDeletedAt = replica.Machine{State: sn.State}, sn.State.LastWrite
	lf.recordFatalError(r.machine.LoadRecords(sn.Records))
	lf.log.markDirty(r)
	lf.storage.commitBatch()

	lf.checks.recordMissedSplits(r, previous.Span)
	if span := r.state.Descriptor.Span; !span.ContainsSpan(previous.Span) {
		lf.storage.local.AddDroppedSpan(meta.Span{Start: span.End, End: previous.Span.End})
	}
	lf.handleDescriptorChange(r, previous)
	lf.retention.resumeMaintenance(r)
	lf.counts.SnapshotCount++
}

// handleSplit creates the right half.
func (lf *lifecycle) handleSplit(r *localReplica, previous *meta.Descriptor, rightMachine *replica.Machine) {
	if lf.storage.local.WasDestroyed(rightMachine.State.Descriptor.RangeID, r.group.GetID()) {
		lf.discardRightHalf(r, previous, rightMachine.State.Descriptor.Span)
		return
	}
	right := lf.addReplica(r.group.GetID(), rightMachine)
	lf.splitter.pruneSplitRecords(r)
	lf.log.markDirty(right)
	lf.storage.commitBatch()
	lf.views.publishView(right)
	lf.views.publishView(r)

	lf.handleDescriptorChange(r, previous)
	r.sampler = nil
	lf.retention.scheduleMaintenance(right)
	lf.retention.watchSplitHalves(r, right)
	lf.compactor.recordSplit(r, right)
	right.unmeasuredBytes, right.isUnevenHalf, right.copiesExpireAt = r.unmeasuredBytes, r.isUnevenHalf, r.copiesExpireAt
	if holder, _ := previous.FindNode(r.state.Lease.Holder.NodeID); holder.ID != r.group.GetID() {
		right.search.RecordLeader(holder, lf.now)
	}
	lf.checks.checkRightHalf(r, right)
	lf.early.deliverEarlyReports(right)
	right.isSplitOff = true
	if right.state.IsStartReleased {
		r.mergeableAt = lf.now.Add(lf.config.MergeDelay)
	}
	right.mergeableAt = r.mergeableAt
	lf.scheduler.requestReconcile(right)
	lf.views.publishToDirectory(r, r.state.GetInfo(), right.state.GetInfo())
}

// discardRightHalf applies a split whose right replica this node has already created from a snapshot and destroyed,
// before a delayed snapshot from before the split created r. Creating that replica again would reset its log and its vote.
func (lf *lifecycle) discardRightHalf(r *localReplica, previous *meta.Descriptor, rightSpan meta.Span) {
	lf.views.restrictView(r, r.state.Descriptor, r.state.CollectionThreshold)
	lf.storage.commitBatch()
	lf.dropSpan(rightSpan)
	lf.storage.commitBatch()
	lf.views.publishView(r)

	lf.handleDescriptorChange(r, previous)
	r.sampler = nil
	lf.views.publishToDirectory(r, r.state.GetInfo())
}
