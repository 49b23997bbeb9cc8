package localstate

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

type loadedReplica struct {
	id        meta.ReplicaID
	hardState raftpb.HardState
	machine   replica.Machine
	requests  SavedRequests
}

// openStore opens what storage holds, and returns the function that makes the changes durable.
func openStore(t *testing.T, storage engine.Engine) (s *Store, flush func() error, replicas []*loadedReplica) {
	t.Helper()
	versions, err := history.Open(storage, history.Config{})
	testkit.RequireNoError(t, err)
	s, err = Open(versions.GetUnversioned())
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, s.LoadReplicas(func(id meta.ReplicaID, hardState raftpb.HardState, state replica.State) (Destination, error) {
		r := &loadedReplica{id: id, hardState: hardState, machine: replica.Machine{State: state}}
		replicas = append(replicas, r)
		return Destination{Machine: &r.machine, Requests: &r.requests, Watermark: &closedts.SavedWatermark{}}, nil
	}))
	return s, versions.FlushNow, replicas
}

func TestReplicaLoadsWithoutItsCommitIndexUntilItIsDeleted(t *testing.T) {
	const rangeID, replicaID = 7, 2
	storage := memengine.New()
	s, flush, _ := openStore(t, storage)
	descriptor := &meta.Descriptor{RangeID: rangeID, Replicas: []meta.Replica{{NodeID: 1, ID: replicaID}}}
	machine := replica.Machine{State: replica.NewState(meta.RangeInfo{Descriptor: descriptor})}
	machine.Requests.Oldest = 5
	s.SaveState(replicaID, raftpb.HardState{Term: 3, Vote: 1, Commit: 9}, &machine.State)
	s.SaveRequests(&machine, &SavedRequests{}, clusterversion.Latest)
	s.SaveWatermark(rangeID, &closedts.SavedWatermark{})
	testkit.RequireNoError(t, flush())

	s, flush, replicas := openStore(t, storage)
	if len(replicas) != 1 {
		t.Fatalf("%d replicas are loaded, expected 1", len(replicas))
	}
	r := replicas[0]
	if expected := (raftpb.HardState{Term: 3, Vote: 1}); r.id != replicaID || r.hardState != expected || r.machine.Requests != machine.Requests {
		t.Fatalf("replica %d has %+v and %+v, expected %+v and %+v", r.id, r.hardState, r.machine.Requests, expected, machine.Requests)
	}
	s.DeleteReplica(r.id, &r.machine, &r.requests)
	testkit.RequireNoError(t, flush())

	// A record or a watermark that remained would fail the loading.
	if s, _, replicas = openStore(t, storage); len(replicas) != 0 || !s.WasDestroyed(rangeID, replicaID) || s.WasDestroyed(rangeID, replicaID+1) {
		t.Errorf("%d replicas are loaded with the tombstones %v, expected none and that of replica %d", len(replicas), s.tombstones, replicaID)
	}
}

func TestIdentityOfAnotherNodeIsAnError(t *testing.T) {
	storage := memengine.New()
	s, flush, _ := openStore(t, storage)
	s.SaveIdentity(1)
	testkit.RequireNoError(t, errors.Join(s.DeleteAllButIdentity(), flush()))
	s, _, _ = openStore(t, storage)
	for nodeID, isErrorExpected := range map[meta.NodeID]bool{1: false, 2: true} {
		if exists, err := s.CheckIdentity(nodeID); !exists || (err != nil) != isErrorExpected {
			t.Errorf("CheckIdentity(%d) returns %t and %v", nodeID, exists, err)
		}
	}
}
