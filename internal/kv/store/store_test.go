package store

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
)

// openEmptyStore returns the store of node 1, which is never run.
func openEmptyStore(t testing.TB) *Store {
	t.Helper()
	storage := memengine.New()
	if err := Bootstrap(storage, 1, nil); err != nil {
		t.Fatal(err)
	}
	clock := hlc.NewClusterClock(hlc.NewSystemSource(), time.Second, 0)
	s, err := Open(NewConfig(1), Dependencies{Time: clock, Engine: storage, Log: memlog.New(), Executor: stoppedExecutor{}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// openFollowerStore adds two replicas to openEmptyStore. Range 1 is leased by node 2 and range 2 by
// node 4, both in epoch 1. Node 3 has a replica of both.
func openFollowerStore(t *testing.T) *Store {
	t.Helper()
	s := openEmptyStore(t)
	for i, span := range []meta.Span{{End: []byte("m")}, {Start: []byte("m")}} {
		holder := meta.NodeID(2 + 2*i)
		state := replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
			RangeID: meta.RangeID(i + 1), Span: span,
			Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: holder, ID: 2}, {NodeID: 3, ID: 3}},
		}})
		state.Lease.Holder = lease.Holder{NodeID: holder, Epoch: 1}
		s.views.publishView(s.lifecycle.addReplica(1, &replica.Machine{State: state}))
	}
	return s
}

func TestPromiseCountsOnlyFromTheAppliedLeaseholder(t *testing.T) {
	for _, test := range []struct {
		sender   lease.Holder
		expected hlc.Timestamp
	}{
		{lease.Holder{NodeID: 2, Epoch: 1}, 100},
		{lease.Holder{NodeID: 2, Epoch: 2}, 0},
		{lease.Holder{NodeID: 3, Epoch: 1}, 0},
	} {
		s := openFollowerStore(t)
		s.closing.receiveUpdate(s.peers.GetPeer(test.sender.NodeID), &closedts.Update{
			Epoch: test.sender.Epoch, Sequence: 1, Closed: 100, Indexes: []closedts.RangeIndex{{RangeID: 1, Index: replica.InitialIndex}},
		})
		if closed := s.replicas.GetReplica(1).getClosed(); closed != test.expected {
			t.Errorf("a promise from %+v closes %d, expected %d", test.sender, closed, test.expected)
		}
	}
}

func TestRemovedReplicaRefusesRequestsBeforeItsSyncEnds(t *testing.T) {
	s := openFollowerStore(t)
	r := s.replicas.GetReplica(1)
	r.phase = phasePersisting
	s.scheduler.markRemoved(r)
	var requestErr *meta.Error
	s.waiting.addOperation(r, func() bool { return false }, func(err *meta.Error) { requestErr = err })
	s.pipeline.processQueued(r)
	if requestErr == nil || requestErr.Code != meta.CodeNotLeaseholder || r.isDestroyed() {
		t.Errorf("the error is %v and isDestroyed is %t, expected %v and false", requestErr, r.isDestroyed(), meta.CodeNotLeaseholder)
	}
}

func TestPeerFailureWakesOnlyItsRanges(t *testing.T) {
	s := openFollowerStore(t)
	failed := s.peers.GetPeer(4)
	failed.SetState(peerhealth.StateLive, s.now)
	s.detector.refreshPeer(failed)
	s.scheduler.admitBacklog()
	if queue := s.scheduler.queue; len(queue) != 1 || queue[0].getRangeID() != 2 {
		t.Errorf("%d replicas are woken, expected only that of range 2", len(queue))
	}
}

func TestSnapshotOfARightHalfCommitsOnlyItsOwnSplit(t *testing.T) {
	const loggedRightID = 9
	for offeredID, expected := range map[meta.RangeID]meta.LogIndex{loggedRightID: 2, loggedRightID + 1: 0} {
		s := openFollowerStore(t)
		left := s.replicas.GetReplica(1)
		split := replica.Command{Kind: replica.CommandSplit, Split: replica.Split{Key: []byte("g"), RightID: loggedRightID}}
		if err := left.group.Append(raftpb.HardState{Term: 2}, []raftpb.Entry{{Index: 2, Term: 2, Data: split.AppendTo(nil)}}); err != nil {
			t.Fatal(err)
		}
		right := *left.state.Descriptor
		right.RangeID, right.Span.Start = offeredID, split.Split.Key
		offer := snapshot.Offer{From: 3, To: 1, State: replica.NewState(meta.RangeInfo{Descriptor: &right})}
		if _, isNeeded := s.destination.ReviewOffer(&offer); isNeeded {
			t.Fatal("the overlapping snapshot is accepted")
		}
		var actual meta.LogIndex
		if left.group.HasReady() {
			left.group.TakeReady(&s.pipeline.ready)
			actual = s.pipeline.ready.CommitIndex
		}
		if actual != expected {
			t.Errorf("an offer of range %d commits index %d, expected %d", offeredID, actual, expected)
		}
	}
}

// stoppedExecutor never runs a task, like a thread that is overloaded.
type stoppedExecutor struct{}

func (stoppedExecutor) Post(func())                  {}
func (stoppedExecutor) Dispatch(func())              {}
func (stoppedExecutor) PostPriorityTask(task func()) { task() }
func (stoppedExecutor) GetQueueDelay() time.Duration { return 0 }
func (stoppedExecutor) Go(func())                    {}

func TestPendingReadsAreBounded(t *testing.T) {
	const admittedCount, readCount = 10, 25
	s := openFollowerStore(t)
	s.deps.Executor = stoppedExecutor{}
	s.admission.UpdateLimits(s.now, admittedCount*flowcontrol.RequestOverheadBytes, 0)
	refusedCount := 0
	for range readCount {
		s.CloseTimestamp(&meta.Read{RangeID: 1}, func(_ hlc.Timestamp, requestErr *meta.Error) {
			if requestErr.Code == meta.CodeOverloaded {
				refusedCount++
			}
		})
	}
	if refusedCount != readCount-admittedCount {
		t.Errorf("%d of %d reads are refused as overloaded, expected %d", refusedCount, readCount, readCount-admittedCount)
	}
}

func TestUnservedReplicasSleepUntilTheNodeCanLead(t *testing.T) {
	s := openFollowerStore(t)
	r := s.replicas.GetReplica(1)
	s.now = s.now.Add(time.Hour)
	s.scheduler.startWheel(s.now)
	s.elector.seekLeader(r)
	s.now, s.health.couldLead, r.wakeTick = s.now.Add(time.Minute), true, 0
	s.scheduler.startWheel(s.now)
	s.elector.seekLeader(r)
	if delay := r.wakeTick.getInstant().Sub(s.now); delay < election.MaxBackoff {
		t.Errorf("the replica wakes after %v, expected at least %v", delay, election.MaxBackoff)
	}
	s.health.liveness.ValidUntil = s.now.Add(time.Second)
	if s.elector.resumeElections(); !r.needsReconcile {
		t.Error("the replica is not woken when the node can lead again")
	}
}
