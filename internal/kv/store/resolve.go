package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// resolveRangeBytes is what a queued resolve is charged for each range.
const resolveRangeBytes = 16

// ResolveTimestamp chooses one timestamp for many ranges, and skips those that it cannot serve now.
// Unlike CloseTimestamp it makes no promise: the reads that follow have the timestamp closed.
// It is safe for concurrent use. done must not block, and request must not change until done is called.
func (s *Store) ResolveTimestamp(request *meta.Resolve, done func(meta.ResolveResult, *meta.Error)) {
	if request.Mode == meta.ReadBounded {
		done(s.resolveBounded(request), nil)
		return
	}
	sizeBytes := int64(requestOverheadBytes + resolveRangeBytes*len(request.Ranges))
	if !s.admission.reserveBytes(sizeBytes) {
		done(meta.ResolveResult{}, s.newOverloadedError())
		return
	}
	s.postTask(func() {
		s.resolveStrong(request, func(result meta.ResolveResult) {
			s.admission.releaseBytes(sizeBytes)
			done(result, nil)
		})
	})
}

func (s *Store) resolveBounded(request *meta.Resolve) meta.ResolveResult {
	result := meta.ResolveResult{Timestamp: hlc.MaxTimestamp}
	s.visitNamedReplicas(request.Ranges, func(index int, r *localReplica) {
		if r != nil {
			v, closed := r.loadView()
			if v != nil && v.info.Descriptor.Generation == request.Ranges[index].Generation && closed >= request.Timestamp {
				result.Timestamp = min(result.Timestamp, closed)
				return
			}
		}
		result.SkippedIndexes = append(result.SkippedIndexes, index)
	})
	return result
}

// resolveStrong makes the checks of a strong read's promise for all ranges in one step, and has their leaderships confirmed.
func (s *Store) resolveStrong(request *meta.Resolve, done func(meta.ResolveResult)) {
	var result meta.ResolveResult
	pendingCount := 1 // one for each confirmation, and one for this call
	finishPart := func() {
		if pendingCount--; pendingCount == 0 {
			slices.Sort(result.SkippedIndexes)
			done(result)
		}
	}
	var floor hlc.Timestamp
	s.visitNamedReplicas(request.Ranges, func(index int, r *localReplica) {
		if r == nil || !r.holdsAllAcknowledgedWrites(request.Ranges[index].Generation) {
			result.SkippedIndexes = append(result.SkippedIndexes, index)
			return
		}
		if floor = max(floor, r.state.GetWriteFloor()); !request.TrustsLease {
			pendingCount++
			r.confirmLeadership(func(refusal *meta.Error) {
				if refusal != nil && result.Timestamp != 0 {
					result.SkippedIndexes = append(result.SkippedIndexes, index)
				}
				finishPart()
			})
		}
	})
	if timestamp, isStamped := s.clock.Next(floor, s.health.liveness.Expiration); isStamped && (!request.TrustsLease || s.isLeaseValid()) {
		result.Timestamp = timestamp
	} else {
		result = meta.NewSkippedResult(len(request.Ranges))
	}
	finishPart()
}

// holdsAllAcknowledgedWrites reports whether, unless this leader has been replaced, no other replica can have acknowledged
// a write to the span of generation. The right half of a split that is only appended here may already run elsewhere.
func (r *localReplica) holdsAllAcknowledgedWrites(generation meta.Generation) bool {
	return r.isInstalled() && r.isServing() && r.state.Lease.IsSettled() &&
		r.state.Descriptor.Generation == generation && r.leader.controlIndex <= r.state.AppliedIndex
}

// visitNamedReplicas visits the replica of each range, or nil, in order. It is safe for concurrent use.
func (s *Store) visitNamedReplicas(ranges []meta.RangeGeneration, visit func(index int, r *localReplica)) {
	index := 0
	for group := range slices.Chunk(ranges, prefetch.GroupSize) {
		var rangeIDs [prefetch.GroupSize]meta.RangeID
		for i, named := range group {
			rangeIDs[i] = named.RangeID
		}
		s.replicas.prefetchViews(rangeIDs[:len(group)])
		for _, named := range group {
			visit(index, s.replicas.getReplica(named.RangeID))
			index++
		}
	}
}
