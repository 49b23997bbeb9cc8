package raftdriver

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// groupStorage is a Group as raft.Storage. It includes the pending Ready of a direct mode, which precedes the node's first.
type groupStorage Group

func (s *groupStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	hardState := s.hardState
	hardState.Commit = max(hardState.Commit, uint64(s.directCommit))
	return hardState, s.describeState().ConfState, nil
}

func (s *groupStorage) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	return s.Log.getSlice(meta.LogIndex(low), meta.LogIndex(high), maxBytes)
}

func (s *groupStorage) Term(index uint64) (uint64, error) {
	term, err := s.Log.getStagedTerm(meta.LogIndex(index))
	return uint64(term), err
}

func (s *groupStorage) LastIndex() (uint64, error) { return uint64(s.Log.getLastStagedID().Index), nil }

func (s *groupStorage) FirstIndex() (uint64, error) { return uint64(s.Log.compactedIndex) + 1, nil }

// Snapshot returns no data. The owner answers the resulting message by streaming the current state.
func (s *groupStorage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{Metadata: s.describeState()}, nil
}

func (s *groupStorage) describeState() raftpb.SnapshotMetadata {
	if s.state == nil {
		return s.machine.DescribeSnapshot()
	}
	return DescribeSnapshot(s.state)
}
