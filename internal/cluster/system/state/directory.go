package state

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
)

// UpdateLeaseIfListed applies the lease hint of info and returns true, unless the directory lacks its descriptor.
func (s *State) UpdateLeaseIfListed(info meta.RangeInfo) bool {
	version := s.Directory.GetVersion(info.Descriptor.RangeID)
	if version < info.Descriptor.Version {
		return false
	}
	if s.UpdateLease(directory.NewLeaseHint(info)) {
		if version > info.Descriptor.Version {
			info, _ = s.Directory.FindID(info.Descriptor.RangeID)
		}
		s.directoryChanges = append(s.directoryChanges, info)
	}
	return true
}

// UpdateLease reports whether hint has changed the directory.
func (s *State) UpdateLease(hint directory.LeaseHint) bool {
	previous, isChanged := s.Directory.UpdateLease(hint)
	if isChanged {
		s.Counts.MoveLease(previous, hint.Leaseholder)
	}
	return isChanged
}

// newRemoval returns the element of state.directoryChanges for a range that has merged.
func newRemoval(rangeID meta.RangeID) meta.RangeInfo {
	return meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: rangeID}}
}

// IsRemoval reports whether an element of TakeDirectoryChanges is that of a range that has merged.
func IsRemoval(change meta.RangeInfo) bool { return change.Descriptor.Version == 0 }

// updateRange returns false if info changed nothing.
func (s *State) updateRange(info meta.RangeInfo) (directory.Change, bool) {
	change, isChanged := s.Directory.UpdateRange(info)
	if isChanged {
		s.Counts.ApplyChange(change)
	}
	return change, isChanged
}

// TakeDirectoryChanges returns the entries that have changed since the last call. See IsRemoval.
func (s *State) TakeDirectoryChanges() []meta.RangeInfo {
	changes := s.directoryChanges
	s.directoryChanges = nil
	return changes
}
