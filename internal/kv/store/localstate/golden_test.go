package localstate

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// goldenTable adds a line for each key that is set.
type goldenTable struct {
	engine.TableWriter
	file *golden.File
}

func (g goldenTable) Set(key, value []byte) { g.file.AddLine("%x: %x", key, value) }

// The golden tests of packages replica and closedts cover the fields that are zero here.
func TestGoldenFormats(t *testing.T) {
	s, flush, _ := openStore(t, memengine.New())
	newMachine := func(rangeID meta.RangeID) *replica.Machine {
		return &replica.Machine{State: replica.State{Descriptor: &meta.Descriptor{RangeID: rangeID}, AppliedIndex: 300}}
	}
	machine := newMachine(7)
	machine.Requests.Oldest, machine.Transactions = 5, &replica.Transactions{}
	s.SaveIdentity(4)
	s.SaveFirstSegment(6)
	s.SaveState(2, raftpb.HardState{Term: 3, Vote: 1}, &machine.State)
	s.SaveRequests(machine, &SavedRequests{}, clusterversion.First)
	s.SaveWatermark(7, &closedts.SavedWatermark{})
	s.DeleteReplica(9, newMachine(8), &SavedRequests{})
	s.AddDroppedSpan(meta.Span{Start: []byte("a"), End: []byte("b")})
	testkit.RequireNoError(t, flush())

	output := goldenTable{file: golden.Open(t)}
	WriteAdoptions(output, []*replica.State{&machine.State})
	testkit.RequireNoError(t, s.scanKeys(nil, func(key, value []byte) error {
		output.Set(addLocalPrefix(key), value)
		return nil
	}))
}
