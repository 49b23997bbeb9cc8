package state

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// version4Snapshot is what commit 0114cf0 wrote for newFuzzState with a hold of 7, and an expiration of one hour for node 2.
const version4Snapshot = "01010474657374050302010000000000000000000000000000000161036f6e6500000100000000000000818080802001030200000000000000000000" +
	"000000000001620161016200010180c0e285e36800030500000000040001010000000000000000000000000000000780b09dc2df0102010100016d03" +
	"00000201000102000201000201016d000300000201000102000202000001"

// Commit 5fbf26e wrote these.
const (
	// version5Core has the bound 50, hold 1 of timestamp 60, and the partial hold 2.
	version5Core = "0001010474657374050302010000000000000000000000000000000161036f6e650000010000000000000081808080200103" +
		"0200000000000000000000000000000001620374776f00000100000000000000000002000200000000000000010000000000" +
		"0000003c80c0e285e368000000000000000200000000000000021480b09dc2df0132320100000000"
	// version5Entry releases hold 2, confirms and releases hold 3, requests the bound 90, adds the partial hold 4
	// of timestamp 30, and leaves a replacement of hold 1 unconfirmed.
	version5Entry = "0800000000000000020000000000000000000008000000000000000300000000000000013780c0e285e36812370508000000" +
		"000000000300000000000000003780c0e285e3680800000000000000030000000000000000000011005a0800000000000000" +
		"0400000000000000021e80b09dc2df0108000000000000000100000000000000014680c0e285e368"
	// version5LaterCore is the result of both.
	version5LaterCore = "0001010474657374090302010000000000000000000000000000000161036f6e650000010000000000000081808080200103" +
		"0200000000000000000000000000000001620374776f00000100000000000000000002000300000000000000010000000000" +
		"0000003c80c0e285e368000000000000000400000000000000021e80b09dc2df010000000000000001000000000000000146" +
		"80c0e285e3683c3c0100000000"
)

func applyCommands(t *testing.T, s *State, commands ...Command) {
	t.Helper()
	for _, c := range commands {
		applyEncodedEntry(t, s, AppendCommand(nil, c))
	}
}

func applyEncodedEntry(t *testing.T, s *State, entry []byte) {
	t.Helper()
	commands, err := decodeEntry(entry)
	testkit.RequireNoError(t, err)
	for _, c := range commands {
		testkit.RequireNoError(t, c.applyTo(s))
	}
}

func wrapOperation(operation collection.Operation) Command {
	return CollectionCommand{collection.Command{Operation: operation}}
}

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	testkit.RequireNoError(t, err)
	return data
}

func TestSnapshotOfVersion4OpensWithoutACollectionBound(t *testing.T) {
	var decoder SnapshotDecoder
	testkit.RequireNoError(t, decoder.DecodeChunk(decodeHex(t, version4Snapshot)))
	requireEqual(t, "isComplete", decoder.IsComplete, true)
	s := copyState(t, decoder.State)
	requireEqual(t, "the applied index", s.AppliedIndex, 1)
	requireEqual(t, "the range count", s.Directory.CountRanges(), 2)
	requireEqual(t, "the expiration", s.GetHighestExpiration(), hlc.Timestamp(time.Hour))
	applyCommands(t, s, wrapOperation(s.Collection.PlanUpgrade(1000)))
	requireEqual(t, "the bound", s.Collection.GetBound(), 1000)
	requireEqual(t, "the hold", s.Collection.GetLowestHold(), 7)
	requireEqual(t, "the next leader's upgrade", copyState(t, s).Collection.PlanUpgrade(2000), nil)
}

func TestHoldsOfVersion5SurviveFromAnyCheckpoint(t *testing.T) {
	s, later := decodeCore(wire.NewDecoder(decodeHex(t, version5Core))), decodeCore(wire.NewDecoder(decodeHex(t, version5LaterCore)))
	applyEncodedEntry(t, s, decodeHex(t, version5Entry))
	upgrade := wrapOperation(s.Collection.PlanUpgrade(1000))
	applyCommands(t, s, upgrade)
	applyCommands(t, later, upgrade)
	requireEqual(t, "the replayed state", hex.EncodeToString(s.EncodeCore()), hex.EncodeToString(later.EncodeCore()))

	raise := collection.RaiseBound{RequestedThreshold: 100}
	applyCommands(t, s, CollectionCommand{collection.Command{Elapsed: 10 * time.Second, Operation: raise}})
	requireEqual(t, "the bound", s.Collection.GetBound(), 60)
	requireEqual(t, "the hold count", len(s.Collection.ListHolds()), 2)
	requireEqual(t, "hold 1", s.Collection.FindHold(1),
		collection.HoldStatus{Hold: collection.Hold{ID: 1, Timestamp: 60, TTL: time.Hour - 10*time.Second}})
	requireEqual(t, "hold 4", s.Collection.FindHold(4),
		collection.HoldStatus{Hold: collection.Hold{ID: 4, Timestamp: 30, TTL: 50 * time.Second}, IsPartial: true})
}

// Members replay different parts of such a log, so it must have the effect that it had in their snapshots.
func TestCommandsOfVersion2RevokeNoNode(t *testing.T) {
	for _, encoded := range [][]byte{{6, 4, 2}, {9, 4, 0}} {
		s := newState()
		for _, region := range []meta.Region{"a", "b", "c", "a"} {
			s.addNode(system.JoinRequest{Region: region})
		}
		applyEncodedEntry(t, s, encoded)
		requireEqual(t, "the membership", s.GetNode(4).Membership, meta.MembershipDecommissioning)
		requireEqual(t, "the write-off", s.GetNode(4).Revocation, RevocationNone)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
