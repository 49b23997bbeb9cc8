package store

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Each write expires before the next, but a follower that catches up has no closed timestamp for the halves yet.
// So it keeps the records of every split that a current replica's logs still have.
func TestLogsKeepOnlyTheSplitsWhoseRetryRecordsFitInACatchUp(t *testing.T) {
	const splitCount, firstRightID = 200, 10
	s := openFollowerStore(t)
	s.deps.Cluster, s.config.CopiedRecordBytes = &lookupRecorder{}, 1000
	r := s.replicas.GetReplica(1)
	for i := range splitCount {
		timestamp, rightID := hlc.Timestamp(10*i+1), meta.RangeID(firstRightID+i)
		write := meta.Write{Key: fmt.Appendf(nil, "a%03d", i), Nonce: meta.Nonce(i + 1), Expiration: timestamp + 5}
		commitCommand(t, s, r, replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{{Write: write, Timestamp: timestamp}}})
		split := replica.Split{Key: fmt.Appendf(nil, "a%03d", i+1), RightID: rightID, Timestamp: timestamp + 1}
		commitCommand(t, s, r, replica.Command{Kind: replica.CommandSplit, Split: split})
		r = s.replicas.GetReplica(rightID)
		s.retention.runMaintenance()
		s.compactor.limitRetainedLog()
	}
	var sizeBytes int64
	s.replicas.visitAll(func(r *localReplica) {
		if r.group.Log.GetCompactedIndex() < r.state.AppliedIndex {
			sizeBytes += int64(r.machine.Retries.GetSizeBytes())
		}
	})
	if limitBytes := s.config.CopiedRecordBytes; sizeBytes > limitBytes || sizeBytes < limitBytes/2 {
		t.Errorf("the splits in the logs copy %d bytes, expected at most and nearly CopiedRecordBytes %d", sizeBytes, limitBytes)
	}
}

// applyFirstPartOfCatchUp gives r one Ready with two splits, writes and a replica change, and runs its first pass.
func applyFirstPartOfCatchUp(t *testing.T, s *Store, r *localReplica) {
	t.Helper()
	last := r.group.GetLastPosition()
	message := raftpb.Message{Type: raftpb.MsgApp, From: 2, To: 1, Term: 2, Index: uint64(last.Index), LogTerm: uint64(last.Term), Commit: uint64(last.Index)}
	addEntry := func(entryType raftpb.EntryType, data []byte) {
		message.Commit++
		message.Entries = append(message.Entries, raftpb.Entry{Type: entryType, Index: message.Commit, Term: 2, Data: data})
	}
	for i := range 2 * maxPassesPerApply {
		write := meta.Write{Key: []byte("a"), Nonce: meta.Nonce(i + 1), Expiration: 1000}
		command := replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{{Write: write, Timestamp: hlc.Timestamp(i + 1)}}}
		if i == 1 || i == 2 {
			command = replica.Command{Kind: replica.CommandSplit, Split: replica.Split{Key: []byte{byte('k' - i)}, RightID: meta.RangeID(10 + i), Timestamp: hlc.Timestamp(i + 1)}}
		}
		addEntry(raftpb.EntryNormal, command.AppendTo(nil))
	}
	addEntry(raftpb.EntryConfChangeV2, nil)
	testkit.RequireNoError(t, r.group.Append(raftpb.HardState{Term: 2, Commit: uint64(last.Index)}, nil))
	r.group.Step(&message)
	var ready raftdriver.Ready
	r.group.TakeReady(&ready)
	testkit.RequireNoError(t, r.group.AppendReady(&ready))
	r.phase, s.config.MaxWritesPerPass = phasePersisting, 1
	s.pipeline.applyCommitted(&pendingReady{replica: r, isFromRaft: true, commitIndex: ready.CommitIndex})
	testkit.RequireNoError(t, s.err)
	if !r.hasPartialApply || len(s.compactor.splits) != 2 {
		t.Fatalf("hasPartialApply is %v after %d splits with copied records, expected true after 2", r.hasPartialApply, len(s.compactor.splits))
	}
}

// Before a campaign, Raft reads the entries of the Ready in progress, and panics if they are compacted.
func TestSplitsAreCompactedOnlyAfterTheirReady(t *testing.T) {
	for _, isDestroyed := range []bool{false, true} {
		s := openFollowerStore(t)
		s.deps.Cluster, s.config.CopiedRecordBytes = &lookupRecorder{}, 1
		r := s.replicas.GetReplica(1)
		applyFirstPartOfCatchUp(t, s, r)
		s.compactor.limitRetainedLog()
		r.group.Campaign()
		firstSplitIndex := s.compactor.splits[0].index
		if isDestroyed { // A merge destroys a replica without finishing its Ready.
			s.lifecycle.destroyReplica(r)
		} else {
			r.group.Advance()
			r.phase = phaseIdle
		}
		s.compactor.limitRetainedLog()
		if splitCount, index := len(s.compactor.splits), r.group.Log.GetCompactedIndex(); splitCount > 1 || !isDestroyed && index != firstSplitIndex {
			t.Errorf("isDestroyed %v: %d splits remain at compacted index %d, expected 1 at %d", isDestroyed, splitCount, index, firstSplitIndex)
		}
	}
}
