package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
)

// resolveRangeBytes is what a queued resolve is charged for each range.
const resolveRangeBytes = 16

// ResolveTimestamp chooses one timestamp for many ranges, and skips those that it cannot serve now.
// Unlike CloseTimestamp it guarantees no promise: the reads that follow have the timestamp closed if they need to.
// It is safe for concurrent use. done must not block, and request must not change until done is called.
func (s *Store) ResolveTimestamp(request *meta.Resolve, done func(meta.ResolveResult, *meta.Error)) {
	if request.Mode == meta.ReadBounded {
		done(s.reader.resolveBounded(request), nil)
		return
	}
	sizeBytes := int64(flowcontrol.RequestOverheadBytes + resolveRangeBytes*len(request.Ranges))
	if requestErr := s.admission.Admit(flowcontrol.Request{Class: flowcontrol.ClassLeaseRead, SizeBytes: sizeBytes, IsExempt: request.IsBelowFairShare}); requestErr != nil {
		done(meta.ResolveResult{}, requestErr)
		return
	}
	s.postTask(func() {
		s.promises.resolveStrong(request, func(result meta.ResolveResult) {
			s.admission.Release(flowcontrol.ClassLeaseRead, sizeBytes)
			done(result, nil)
		})
	})
}

// resolveStrong makes the checks of a strong read's promise for all ranges in one step, and has their leaderships confirmed.
func (pm *onDemandCloser) resolveStrong(request *meta.Resolve, done func(meta.ResolveResult)) {
	var result meta.ResolveResult
	pendingCount := 1 // one for each confirmation, and one for this call
	finishPart := func() {
		if pendingCount--; pendingCount == 0 {
			slices.Sort(result.SkippedIndexes)
			done(result)
		}
	}
	var lowerBound hlc.Timestamp
	pm.replicas.visitNamedReplicas(request.Ranges, func(index int, r *localReplica) {
		if r == nil || !pm.availability.holdsAllAcknowledgedWrites(r, request.Ranges[index].Version) {
			result.SkippedIndexes = append(result.SkippedIndexes, index)
			return
		}
		if lowerBound = max(lowerBound, r.state.GetWriteLowerBound()); !request.TrustsLease {
			pendingCount++
			pm.confirmer.confirmLeadership(r, func(requestErr *meta.Error) {
				if requestErr != nil && result.Timestamp != 0 {
					result.SkippedIndexes = append(result.SkippedIndexes, index)
				}
				// A full request is part of a wide scan, which reads few of its ranges at first.
				if requestErr == nil && len(request.Ranges) < meta.MaxResolveRanges {
					pm.closePresent(r)
				}
				finishPart()
			})
		}
	})
	if timestamp, isStamped := pm.clock.Next(lowerBound, pm.health.liveness.Expiration); isStamped && (!request.TrustsLease || pm.health.isLeaseValid()) {
		result.Timestamp = timestamp
	} else {
		result = meta.NewSkippedResult(len(request.Ranges))
	}
	finishPart()
}

// closePresent closes the present if that needs no wait. After a round trip, the present is usually above the timestamps
// that the other nodes have chosen, so the read that follows does not involve the store's thread.
func (pm *onDemandCloser) closePresent(r *localReplica) {
	if present, isStamped := pm.clock.Next(0, pm.health.liveness.Expiration); isStamped {
		read := &meta.Read{Mode: meta.ReadExact, Timestamp: present}
		(&closeRequest{owner: pm, replica: r, read: read, done: func(hlc.Timestamp, *meta.Error) {}}).tryClose()
	}
}
