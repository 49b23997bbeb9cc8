package store

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// slowDiskExecutor runs posted tasks at once, and background tasks only in runBackground.
type slowDiskExecutor struct {
	stoppedExecutor
	background []func()
}

func (*slowDiskExecutor) Post(task func()) { task() }
func (e *slowDiskExecutor) Go(task func()) { e.background = append(e.background, task) }

func (e *slowDiskExecutor) runBackground() {
	for ; len(e.background) > 0; e.background = e.background[1:] {
		e.background[0]()
	}
}

// replicateWrites sends a follower one committed entry, and completes its sync.
func replicateWrites(s *Store, r *localReplica, writes ...replica.StampedWrite) {
	command := replica.Command{Kind: replica.CommandWrite, LeaseSequence: r.state.Lease.Sequence, Writes: writes}
	index, term := uint64(r.group.GetLastIndex()), uint64(2)
	if index == uint64(replica.InitialIndex) {
		term = uint64(replica.InitialTerm)
	}
	s.roles.stepMessage(r, &raftpb.Message{
		Type: raftpb.MsgApp, From: 2, To: 1, Term: 2, Index: index, LogTerm: term, Commit: index + 1,
		Entries: []raftpb.Entry{{Index: index + 1, Term: 2, Data: command.AppendTo(nil)}},
	})
	r.group.TakeReady(&s.pipeline.ready)
	s.pipeline.persistReady(r, &s.pipeline.ready, nil)
	s.log.StartSync(s.now)
	s.deps.Log.(*memlog.Log).CompleteSync()
	s.pipeline.finishDurable()
	s.applier.loader.startWorkers(s.deps.Executor, s.now)
}

func TestDiskReadOfAWriteDelaysOnlyItsRange(t *testing.T) {
	key, id := []byte("a"), meta.RequestID{Digest: meta.RequestDigest{1}}
	putIf := func(expected, timestamp hlc.Timestamp) replica.StampedWrite {
		return replica.StampedWrite{Write: meta.Write{Key: key, HasCondition: true, IfTimestamp: expected}, Timestamp: timestamp}
	}
	putWithID := func(timestamp hlc.Timestamp) replica.StampedWrite {
		return replica.StampedWrite{Write: meta.Write{Key: key, RequestID: id}, Timestamp: timestamp}
	}
	deletion := replica.StampedWrite{Write: meta.Write{Key: key, IsDelete: true}, Timestamp: 11}
	for name, test := range map[string]struct {
		writes   []replica.StampedWrite
		expected hlc.Timestamp
	}{
		"conditions see earlier writes":  {[]replica.StampedWrite{putIf(0, 10), putIf(10, 11), putIf(10, 12)}, 11},
		"a condition sees a deletion":    {[]replica.StampedWrite{putIf(0, 10), deletion, putIf(0, 12)}, 12},
		"a request ID takes effect once": {[]replica.StampedWrite{putWithID(10), putWithID(11)}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			s, executor := openFollowerStore(t), &slowDiskExecutor{}
			s.deps.Executor = executor
			slow, other := s.replicas.GetReplica(1), s.replicas.GetReplica(2)
			replicateWrites(s, slow, test.writes...)
			replicateWrites(s, other, replica.StampedWrite{Write: meta.Write{Key: []byte("z")}, Timestamp: 10})
			if slow.state.AppliedIndex != replica.InitialIndex || other.state.AppliedIndex != replica.InitialIndex+1 {
				t.Fatalf("before the read, the ranges have applied %d and %d, expected only the second to advance", slow.state.AppliedIndex, other.state.AppliedIndex)
			}
			executor.runBackground()
			s.pipeline.finishDurable()
			testkit.RequireNoError(t, s.err)
			if actual, err := s.storage.data.GetVersionLifetime(key, 100); actual.Timestamp != test.expected || err != nil {
				t.Errorf("the key's version is %d with error %v, expected %d", actual, err, test.expected)
			}
		})
	}
}

func TestConditionSeesADelayedApplyThatFollowsItsLoad(t *testing.T) {
	s, executor, key := openFollowerStore(t), &slowDiskExecutor{}, []byte("a")
	s.deps.Executor = executor
	r := s.replicas.GetReplica(1)
	s.SetFaults(Faults{ApplyDelay: time.Hour})
	replicateWrites(s, r, replica.StampedWrite{Write: meta.Write{Key: key}, Timestamp: 10})
	replicateWrites(s, r, replica.StampedWrite{Write: meta.Write{Key: key, HasCondition: true, IfTimestamp: 10}, Timestamp: 11})
	s.SetFaults(Faults{})
	s.pipeline.releaseDelayedApplies()
	executor.runBackground()
	s.pipeline.finishDurable()
	if actual, err := s.storage.data.GetVersionLifetime(key, 100); actual.Timestamp != 11 || err != nil {
		t.Errorf("the key's version is %d with error %v, expected 11", actual, err)
	}
}

func TestLoadBehindASlowOneGetsItsOwnWorker(t *testing.T) {
	s, executor := openFollowerStore(t), &slowDiskExecutor{}
	s.deps.Executor = executor
	for i, key := range []string{"a", "z"} {
		write := replica.StampedWrite{Write: meta.Write{Key: []byte(key), HasCondition: true}, Timestamp: 10}
		replicateWrites(s, s.replicas.GetReplica(meta.RangeID(i+1)), write)
	}
	if len(executor.background) != 1 {
		t.Fatalf("two loads have started %d workers, expected 1", len(executor.background))
	}
	// The first worker takes the first load, and never returns.
	executor.background = nil
	s.applier.loader.takeLoad()
	s.applier.loader.startWorkers(executor, s.now.Add(maxLoadDelay))
	executor.runBackground()
	s.pipeline.finishDurable()
	if actual := s.replicas.GetReplica(2).state.AppliedIndex; actual != replica.InitialIndex+1 {
		t.Errorf("the second range has applied %d, expected %d", actual, replica.InitialIndex+1)
	}
}
