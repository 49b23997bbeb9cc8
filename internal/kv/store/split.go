package store

import (
	"bytes"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// remeasureInterval is the pause, per Config.SplitBytes of its size, before a range that could not split is read and measured again.
const remeasureInterval = 10 * time.Second

// Split makes key the start of a range, and calls done once a majority has applied that.
// It is safe for concurrent use.
func (s *Store) Split(key []byte, done func(*meta.Error)) {
	s.postToReplica(0, key, done, func(r *localReplica) { r.requestSplit(key, done) })
}

func (r *localReplica) requestSplit(key []byte, done func(*meta.Error)) {
	r.addOperation(func() bool { return r.trySplit(key, done) }, done)
}

func (r *localReplica) trySplit(key []byte, done func(*meta.Error)) bool {
	s, span := r.store, r.state.Descriptor.Span
	switch {
	case !span.ContainsKey(key):
		done(s.newMismatchError(r.state.GetInfo()))
		return true
	case bytes.Equal(key, span.Start):
		done(nil)
		return true
	case !r.canProposeControl():
		return false
	}
	timestamp, isStamped := s.clock.Next(r.state.GetWriteFloor(), s.health.liveness.Expiration)
	if !isStamped {
		return false
	}
	rightID, isAllocated := s.deps.Cluster.AllocateRangeID()
	if !isAllocated {
		return false
	}
	s.counts.SplitCount++
	split := replica.Split{Key: key, RightID: rightID, Timestamp: timestamp}
	r.proposeCommand(&replica.Command{Kind: replica.CommandSplit, Split: split}, 0, proposal{done: done})
	return true
}

// handleSplit creates the right half.
func (r *localReplica) handleSplit(previous *meta.Descriptor, rightMachine *replica.Machine) {
	s := r.store
	if s.wasDestroyed(rightMachine.State.Descriptor.RangeID, r.group.GetID()) {
		r.discardRightHalf(previous, rightMachine.State.Descriptor.Span)
		return
	}
	right := s.addReplica(r.group.GetID(), rightMachine)
	r.pruneSplitRecords()
	right.markDirty()
	s.commitBatch()
	right.publishView()
	r.publishView()

	r.handleDescriptorChange(previous)
	r.sampler = nil
	right.scheduleMaintenance()
	s.watchSplitHalves(r, right)
	right.unmeasuredBytes = r.unmeasuredBytes
	if holder, _ := previous.FindNode(r.state.Lease.Holder.NodeID); holder.ID != r.group.GetID() {
		right.search.RecordLeader(holder, s.now)
	}
	r.checkRightHalf(right)
	right.isSplitOff = true
	right.requestReconcile()
	r.publishToDirectory(r.state.GetInfo(), right.state.GetInfo())
}

// discardRightHalf applies a split whose right replica this node has already created from a snapshot and destroyed,
// before a delayed snapshot from before the split created r. Creating that replica again would reset its log and its vote.
func (r *localReplica) discardRightHalf(previous *meta.Descriptor, rightSpan meta.Span) {
	s := r.store
	r.restrictView(r.state.Descriptor, r.state.CollectionThreshold)
	s.commitBatch()
	s.recordFatalError(s.pipeline.batch.clearData(rightSpan))
	s.commitBatch()
	r.publishView()

	r.handleDescriptorChange(previous)
	r.sampler = nil
	r.publishToDirectory(r.state.GetInfo())
}

// checkSize splits a range that has grown past the limit. Its size is only an estimate, so it is measured first.
func (r *localReplica) checkSize() {
	s, leader := r.store, r.leader
	if r.state.SizeBytes <= s.config.SplitBytes || s.now < leader.measureAt {
		return
	}
	leader.measureAt = hlc.Never
	r.measureSize(func(middleKey []byte, isCurrent bool) {
		switch leader.measureAt = 0; {
		case r.leader != leader:
		case !isCurrent:
			r.requestReconcile()
		case r.state.SizeBytes > s.config.SplitBytes:
			r.splitForSize(middleKey)
		}
	})
}

// measureSize corrects the estimate of the size, unless the descriptor changes meanwhile, and then calls done.
func (r *localReplica) measureSize(done func(middleKey []byte, isCurrent bool)) {
	s, descriptor := r.store, r.state.Descriptor
	r.unmeasuredBytes = 0
	estimatedBytes := r.state.SizeBytes
	s.load.measurements.addJob(s, func() func() {
		sizeBytes, middleKey, err := measureData(s.data, s.requests, descriptor.Span)
		return func() {
			if s.recordFatalError(err); err != nil {
				return
			}
			isCurrent := r.state.Descriptor == descriptor
			if isCurrent {
				// Writes since the start may count twice, but a merge or a second measurement subtracts nothing twice.
				r.state.SizeBytes = sizeBytes + max(r.state.SizeBytes-estimatedBytes, 0)
			}
			done(middleKey, isCurrent)
		}
	})
}

// splitForSize takes a nil key for a range that holds the versions of a single key.
func (r *localReplica) splitForSize(key []byte) {
	s, leader := r.store, r.leader
	if key == nil {
		leader.measureAt = s.now.Add(remeasureInterval * time.Duration(r.state.SizeBytes/s.config.SplitBytes))
		return
	}
	leader.measureAt = s.now.Add(remeasureInterval)
	r.requestSplit(key, func(*meta.Error) {
		leader.measureAt = 0
		r.wakeAfter(0)
	})
}

// splitForLoad acts on the suggestion of any replica. If it fails, the load will suggest it again.
func (r *localReplica) splitForLoad(key []byte) {
	s := r.store
	if r.leader == nil {
		r.sendToNode(r.state.Lease.Holder.NodeID, &envelope{kind: envelopeSplitRequest, splitKey: key})
	} else if s.now >= r.leader.loadSplitAt {
		r.leader.loadSplitAt = s.now.Add(loadWindow)
		r.requestSplit(key, func(*meta.Error) {})
	}
}
