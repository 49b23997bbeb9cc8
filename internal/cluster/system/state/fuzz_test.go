package state

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func listInitialRanges(tb testing.TB, s *State) []meta.RangeInfo {
	tb.Helper()
	ranges, err := (&system.JoinResult{EncodedRanges: s.initialRanges.encoded}).DecodeRanges()
	testkit.RequireNoError(tb, err)
	return ranges
}

func newFuzzState(t testing.TB) *State {
	t.Helper()
	initial, err := NewInitial(system.InitRequest{
		ClusterID:   "test",
		Nodes:       []system.JoinRequest{{StoreID: system.StoreID{1}, Region: "a", Address: "one"}, {StoreID: system.StoreID{2}, Region: "b", Address: "two"}},
		FirstMember: 1,
		SplitKeys:   [][]byte{[]byte("m")},
	})
	testkit.RequireNoError(t, err)
	return copyState(t, initial)
}

// copyState passes a state through a snapshot with one range per chunk.
func copyState(t testing.TB, s *State) *State {
	t.Helper()
	var decoder SnapshotDecoder
	for encoder := NewSnapshotEncoder(s); !decoder.IsComplete; {
		chunk, _ := encoder.EncodeChunk(1)
		testkit.RequireNoError(t, decoder.DecodeChunk(chunk))
	}
	return decoder.State
}

var fuzzHeartbeat = HeartbeatCommand{
	NodeID: 2, Heartbeat: liveness.Heartbeat{Incarnation: 3, BootCounter: 4, Counter: 5, Expiration: 6}, Address: "a", HTTPAddress: "b", FirstEpoch: 1,
	Report: NodeReport{Load: meta.NodeLoad{ReplicaCount: 7, LeaseCount: 8, RequestsPerSecond: 9, IsDiskLow: true}},
}

// FuzzApplyCommands checks that any commands that decode also apply, and leave a state that survives a snapshot.
func FuzzApplyCommands(f *testing.F) {
	left := listInitialRanges(f, newFuzzState(f))[0]
	right := left
	left.Descriptor, right.Descriptor = left.Descriptor.CloneNextVersion(), left.Descriptor.CloneNextVersion()
	left.Descriptor.Span.End, right.Descriptor.Span.Start, right.Descriptor.RangeID = []byte{1}, []byte{1}, 3
	var entry []byte
	for _, c := range []Command{
		fuzzHeartbeat, EndEpochCommand{2, 1, 5}, MarkDeadCommand{2}, UpdateDirectoryCommand{[]meta.RangeInfo{left, right}, true},
		RegionJoinCommand{system.JoinRequest{StoreID: system.StoreID{4}, Region: "c", Address: "three"}},
		RegionJoinCommand{system.JoinRequest{StoreID: system.StoreID{3}, Region: "b", Address: "two"}}, SetMembershipCommand{2, meta.MembershipDecommissioning},
		wrapOperation(collection.RaiseBound{HighestThreshold: 4, RequestedThreshold: 5}), wrapOperation(collection.ReleaseHold{ID: 1}),
		wrapOperation(collection.CreateHold{ID: 1, Timestamp: 2, Label: "a"}), wrapOperation(collection.RenewHold{ID: 1, TTL: 3}),
		DecommissionCommand{2}, LostNodeCommand{2, true}, RevocationCommand{2, 5},
		RemoveNodeCommand{2}, SetPreferenceCommand{placement.LeasePreference{Prefix: []byte("p"), Region: "a"}},
	} {
		f.Add(AppendCommand(nil, c))
		entry = AppendCommand(entry, c)
	}
	f.Add(entry)
	f.Add([]byte{byte(kindRestartGap), byte(kindKeepOldDisk), 2, 5, 3, byte(kindReversibleRevocation), 2, 5})
	f.Add(append([]byte{byte(kindJoin), 3, 16: 0}, "\x01b\x03two\x00"...))
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newFuzzState(t)
		commands, _ := decodeEntry(input)
		for _, c := range commands {
			if before := s.EncodeCore(); c.applyTo(s) != nil && !bytes.Equal(before, s.EncodeCore()) {
				t.Fatalf("the refused command %+v changed the state", c)
			}
		}
		copied := copyState(t, s)
		if !bytes.Equal(copied.EncodeCore(), s.EncodeCore()) || copied.Directory.CountRanges() != s.Directory.CountRanges() {
			t.Fatal("the state differs after a snapshot")
		}
	})
}
