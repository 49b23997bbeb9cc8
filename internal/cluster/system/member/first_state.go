package member

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
)

// Initialize writes a new cluster's state to the empty system log of request.FirstMember, and calls
// done, from any goroutine, with that node's JoinResult once the state is durable. The caller then
// reopens the log and starts the node. All other nodes get their results from Member.Join.
func Initialize(log Log, request system.InitRequest, done func(system.JoinResult, error)) {
	s, err := state.NewInitial(request)
	if err != nil {
		done(system.JoinResult{}, meta.NewError(meta.CodeInvalidArgument, "%v", err))
		return
	}
	if err := log.Replay(log.GetOldestSegment(), func([]byte) error { return errors.New("it is not empty") }); err != nil {
		done(system.JoinResult{}, fmt.Errorf("initialize the system log: %w", err))
		return
	}
	appendFirstState(log, s, request.FirstMember)
	result := s.BuildJoinResult(request.FirstMember)
	log.Sync(func(_ meta.DiskCounter, err error) { done(result, err) })
}

// appendFirstState appends the records of a replica that starts a group with s.
func appendFirstState(log Log, s *state.State, firstMember meta.NodeID) {
	log.Append(encodeMemberRecord(s.GetNode(firstMember).MemberID, true))
	encoder, chunkBytes := state.NewSnapshotEncoder(s), system.NewConfig(firstMember).ChunkBytes
	for chunkIndex, isLast := 0, false; !isLast; chunkIndex++ {
		var chunk []byte
		chunk, isLast = encoder.EncodeChunk(chunkBytes)
		log.Append(encodeChunkRecord(chunkIndex, chunk))
	}
	log.Append(encodeRaftRecord(snapshotInstall, raftpb.HardState{Term: s.AppliedTerm, Commit: s.AppliedIndex}, nil))
}

// TakeInventory describes the member's replica. It changes nothing.
func (m *Member) TakeInventory() system.Inventory {
	if !m.hasState() {
		return system.Inventory{}
	}
	return m.replica.state.TakeInventory(m.replica.DecodeUnapplied())
}

// Rebuild durably discards the member's replica. If rebuild is not nil, the member becomes a voter of a new group.
// It blocks, and is called instead of Process on a member that has just been opened, which is unusable afterwards.
// After a crash it can be repeated with the same result.
func (m *Member) Rebuild(rebuild *system.Rebuild) error {
	segment := m.Log.Rotate()
	m.Log.Append(encodeMemberRecord(0, false))
	if rebuild != nil {
		s, err := state.NewRecovered(rebuild)
		if err != nil {
			return err
		}
		appendFirstState(m.Log, s, m.config.NodeID)
	}
	if err := nodelog.SyncLog(m.Log); err != nil {
		return err
	}
	return m.Log.RemoveBefore(segment)
}
