package store

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// Rebuild says what a store holds at the start of a new cluster generation.
type Rebuild struct {
	// CommittedRanges lists the replicas that first apply their log. The others discard their unapplied entries.
	CommittedRanges []meta.RangeID
	// LastIndexes has the last entry to apply for those of CommittedRanges that discard the end of their log.
	LastIndexes map[meta.RangeID]meta.LogIndex
	// Ranges is in key order. The store deletes all data outside them.
	Ranges []RebuiltRange
	// WriteLowerBound is below every write of the new generation.
	WriteLowerBound hlc.Timestamp
}

// RebuiltRange starts like a new cluster's range, with the data of the local replica that contains its span.
type RebuiltRange struct {
	Info meta.RangeInfo
	// Closed is the timestamp through which the data is complete.
	Closed hlc.Timestamp
	// IsEmpty means that no data of the span has survived. The range has no history below Rebuild.WriteLowerBound.
	IsEmpty bool
	// OlderCopyCount is added to the replica's first index. That orders the copies, and makes each older one need a snapshot.
	OlderCopyCount int
	Decisions      []PartDecision
}

// Rebuild durably replaces all replicas, in one commit. It blocks, and is called instead of Process on a store
// that has just been opened, which is unusable afterwards. After a crash it can be repeated with the same result.
func (s *Store) Rebuild(rebuild *Rebuild) error {
	for _, rangeID := range rebuild.CommittedRanges {
		if r := s.replicas.GetReplica(rangeID); r != nil {
			// A repeat finds the rebuilt replica, whose log has started again.
			lastIndex := r.group.Log.GetLastIndex()
			s.applier.applyThrough(r, min(cmp.Or(rebuild.LastIndexes[rangeID], lastIndex), lastIndex))
		}
	}
	s.storage.commitBatch()
	segment := s.deps.Log.Rotate()
	if s.recordFatalError(nodelog.SyncLog(s.deps.Log)); s.err != nil {
		return s.err
	}

	s.recordFatalError(s.storage.local.DeleteAllButIdentity())
	s.recordFatalError(s.recovery.clearOutside(rebuild.Ranges))
	for _, rebuilt := range rebuild.Ranges {
		s.recordFatalError(s.recovery.saveRebuiltRange(rebuilt, rebuild.WriteLowerBound))
	}
	s.storage.local.SaveFirstSegment(segment)
	if s.storage.commitBatch(); s.err != nil {
		return s.err
	}
	if err := s.storage.versions.FlushNow(); err != nil {
		return err
	}
	return s.deps.Log.RemoveBefore(segment)
}

// clearOutside deletes the data of all keys that are not in one of ranges.
func (rv *recovery) clearOutside(ranges []RebuiltRange) error {
	clearGap := func(gap meta.Span) error {
		if !rv.replicas.overlapsOther(&meta.Descriptor{Span: gap}) {
			return nil
		}
		return rv.storage.batch.clearData(gap)
	}
	var start []byte
	for _, rebuilt := range ranges {
		span := rebuilt.Info.Descriptor.Span
		if len(span.Start) > 0 {
			if err := clearGap(meta.Span{Start: start, End: span.Start}); err != nil {
				return err
			}
		}
		if start = span.End; len(start) == 0 {
			return nil
		}
	}
	return clearGap(meta.Span{Start: start})
}

func (rv *recovery) saveRebuiltRange(rebuilt RebuiltRange, writeLowerBound hlc.Timestamp) error {
	descriptor := rebuilt.Info.Descriptor
	member, isMember := descriptor.FindNode(rv.config.NodeID)
	if !isMember {
		return fmt.Errorf("range %d has no replica on node %d", descriptor.RangeID, rv.config.NodeID)
	}
	r := &localReplica{machine: replica.Machine{State: replica.NewState(rebuilt.Info)}}
	r.state = &r.machine.State
	r.state.Lease.Start, r.state.LastWrite = writeLowerBound, rebuilt.Closed
	r.state.AppliedIndex += meta.LogIndex(rebuilt.OlderCopyCount)
	r.group.Init(member.ID, r.state, new(int64))
	if rebuilt.IsEmpty {
		r.state.CollectionThreshold = writeLowerBound
	} else {
		source := rv.replicas.FindPreceding(descriptor.Span.Start)
		if source == nil || !source.state.Descriptor.Span.ContainsSpan(descriptor.Span) {
			return fmt.Errorf("node %d has no replica that contains the span of range %d", rv.config.NodeID, descriptor.RangeID)
		}
		r.state.CollectionThreshold, r.state.SizeBytes = source.state.CollectionThreshold, source.state.SizeBytes
		r.state.IsStartReleased = source.state.IsStartReleased || !bytes.Equal(source.state.Descriptor.Span.Start, descriptor.Span.Start)
		if err := r.machine.LoadRecords(source.machine.AppendAllRecords(nil, clusterversion.Latest)); err != nil {
			return err
		}
		rv.rebuildTransactions(&r.machine, &rebuilt)
	}
	rv.storage.saveState(r)
	return nil
}
