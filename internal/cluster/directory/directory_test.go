package directory

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func newRange(rangeID meta.RangeID, generation meta.DescriptorVersion, start, end string, nodeIDs ...meta.NodeID) meta.RangeInfo {
	descriptor := &meta.Descriptor{RangeID: rangeID, Version: generation, Span: meta.Span{Start: []byte(start), End: []byte(end)}}
	for _, nodeID := range nodeIDs {
		descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID})
	}
	return meta.RangeInfo{Descriptor: descriptor}
}

func isSameEntry(a, b meta.RangeInfo) bool { return bytes.Equal(a.AppendTo(nil), b.AppendTo(nil)) }

func requireKey(t *testing.T, snapshot Snapshot, key string, expectedID meta.RangeID, isExpectedFound bool) {
	t.Helper()
	if info, isFound := snapshot.FindKey([]byte(key)); info.Descriptor.RangeID != expectedID || isFound != isExpectedFound {
		t.Fatalf("FindKey(%q) = range %d, %t; expected range %d, %t", key, info.Descriptor.RangeID, isFound, expectedID, isExpectedFound)
	}
}

func TestHalvesOfASplitArriveInEitherOrder(t *testing.T) {
	whole, left, right := newRange(1, 1, "", ""), newRange(1, 2, "", "m"), newRange(2, 2, "m", "")

	rightFirst := New()
	rightFirst.UpdateRange(whole)
	rightFirst.UpdateRange(right)
	requireKey(t, rightFirst.Snapshot, "a", 1, true)
	requireKey(t, rightFirst.Snapshot, "m", 2, true)

	leftFirst := New()
	leftFirst.UpdateRange(whole)
	leftFirst.UpdateRange(left)
	requireKey(t, leftFirst.Snapshot, "", 1, true)
	requireKey(t, leftFirst.Snapshot, "m", 1, false)
	leftFirst.UpdateRange(right)
	requireKey(t, leftFirst.Snapshot, "m", 2, true)
}

func TestUpdateRefusesContradictions(t *testing.T) {
	d := New()
	d.UpdateRange(newRange(1, 1, "a", ""))
	for name, info := range map[string]meta.RangeInfo{
		"same generation": newRange(1, 1, "a", "b"),
		"other range ID":  newRange(2, 1, "a", ""),
		"other start key": newRange(1, 5, "b", ""),
	} {
		if _, isChanged := d.UpdateRange(info); isChanged {
			t.Errorf("an entry with the %s changed the directory", name)
		}
	}
	if _, isFound := d.FindKey(nil); isFound {
		t.Error("a key below all ranges was found")
	}
}

func TestSnapshotIgnoresLaterUpdates(t *testing.T) {
	d := New()
	d.UpdateRange(newRange(1, 1, "", ""))
	snapshot := d.GetSnapshot()
	d.UpdateRange(newRange(2, 2, "m", ""))
	requireKey(t, snapshot, "z", 1, true)
	requireKey(t, d.Snapshot, "z", 2, true)
}

// generateHistory returns every value that random splits, merges, replica changes and transfers produce, and the final ranges.
func generateHistory(random *rand.Rand) (history, ranges []meta.RangeInfo) {
	ranges = []meta.RangeInfo{newRange(1, 1, "", "", 1, 2, 3)}
	history = slices.Clone(ranges)
	for step := range 1200 {
		key := fmt.Appendf(nil, "%04d", random.IntN(10_000))
		index := slices.IndexFunc(ranges, func(info meta.RangeInfo) bool { return info.Descriptor.Span.ContainsKey(key) })
		info := ranges[index]
		switch choice := random.IntN(3); {
		case choice == 2 && step > 600 && index+1 < len(ranges):
			right := ranges[index+1].Descriptor
			info.Descriptor = info.Descriptor.CloneNextVersion()
			info.Descriptor.Version, info.Descriptor.Span.End = max(info.Descriptor.Version, right.Version+1), right.Span.End
			ranges = slices.Delete(ranges, index+1, index+2)
		case choice == 0 && (step < 600 || step > 1000) && !bytes.Equal(key, info.Descriptor.Span.Start):
			right := info
			info.Descriptor, right.Descriptor = info.Descriptor.CloneNextVersion(), info.Descriptor.CloneNextVersion()
			info.Descriptor.Span.End, right.Descriptor.Span.Start, right.Descriptor.RangeID = key, key, meta.RangeID(step+2)
			ranges, history = slices.Insert(ranges, index+1, right), append(history, right)
		case choice == 1:
			info.Descriptor = info.Descriptor.CloneNextVersion()
			position := random.IntN(3)
			info.Descriptor.Replicas[position] = meta.Replica{NodeID: meta.NodeID(1 + position + 3*random.IntN(2))}
			if random.IntN(5) == 0 {
				info.Descriptor.Replicas[position].Role = meta.RoleLearner
			}
		default:
			info.Leaseholder, info.LeaseSequence = meta.NodeID(1+random.IntN(6)), info.LeaseSequence+1
		}
		ranges[index], history = info, append(history, info)
	}
	return history, ranges
}

func TestResultDoesNotDependOnOrder(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		history, expected := generateHistory(random)
		d, counts := New(), NewCounts()
		for _, index := range random.Perm(len(history)) {
			if change, isChanged := d.UpdateRange(history[index]); isChanged {
				counts.ApplyChange(change)
			}
		}
		var listed []meta.RangeInfo
		for start := []byte{}; start != nil; {
			var page []meta.RangeInfo
			page, start = d.ListPage(start, 7)
			listed = append(listed, page...)
		}
		if !slices.EqualFunc(listed, expected, isSameEntry) {
			t.Fatalf("seed %d: the pages hold %d ranges, which differ from the expected %d", seed, len(listed), len(expected))
		}
		for _, info := range expected {
			byID, _ := d.FindID(info.Descriptor.RangeID)
			if page, _ := d.ListPage(append(slices.Clone(info.Descriptor.Span.Start), 0), 1); !isSameEntry(byID, info) || !isSameEntry(page[0], info) {
				t.Fatalf("seed %d: FindID returned %+v and ListPage %+v, expected %+v", seed, byID, page, info)
			}
		}
		requireCounts(t, counts, expected)
	}
}

func TestUpdateRangesEqualsSingleUpdates(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		history, final := generateHistory(random)
		// Outdated values cause overlaps and duplicates, and omitted ones cause gaps.
		infos := slices.DeleteFunc(final, func(meta.RangeInfo) bool { return random.IntN(20) == 0 })
		for range seed * seed {
			infos = append(infos, history[random.IntN(len(history))])
		}
		slices.SortFunc(infos, func(a, b meta.RangeInfo) int { return bytes.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start) })
		model, d, counts := New(), New(), NewCounts()
		for _, info := range infos {
			model.UpdateRange(info)
		}
		for chunk := range slices.Chunk(infos, 1+random.IntN(100)) {
			d.UpdateRanges(chunk, counts.ApplyChange)
		}
		expected, _ := model.ListPage(nil, len(infos))
		if actual, _ := d.ListPage(nil, len(infos)); !slices.EqualFunc(actual, expected, isSameEntry) || d.CountRanges() != len(expected) {
			t.Fatalf("seed %d: UpdateRanges listed %d of %d ranges, which differ from the expected %d", seed, len(actual), d.CountRanges(), len(expected))
		}
		for _, info := range expected {
			requireKey(t, d.Snapshot, string(info.Descriptor.Span.Start), info.Descriptor.RangeID, true)
			if byID, _ := d.FindID(info.Descriptor.RangeID); !isSameEntry(byID, info) {
				t.Fatalf("seed %d: FindID returned %+v, expected %+v", seed, byID, info)
			}
		}
		requireCounts(t, counts, expected)
	}
}

func TestSnapshotIgnoresLaterLeases(t *testing.T) {
	d := New()
	d.UpdateRange(newRange(1, 1, "", ""))
	snapshots := map[meta.LeaseSequence]Snapshot{}
	for sequence := range meta.LeaseSequence(10) {
		if d.UpdateLease(LeaseHint{RangeID: 1, Leaseholder: 1, Sequence: sequence}); sequence%3 != 2 {
			snapshots[sequence] = d.GetSnapshot()
		}
	}
	for expected, snapshot := range snapshots {
		if info, _ := snapshot.FindKey(nil); info.LeaseSequence != expected {
			t.Errorf("a snapshot has lease sequence %d, expected %d", info.LeaseSequence, expected)
		}
	}
}

// requireCounts compares incremental counts with a recount in which node 1 is not live.
func requireCounts(t *testing.T, counts *Counts, ranges []meta.RangeInfo) {
	t.Helper()
	var expectedHealth HealthCounts
	expectedNodes := make([]NodeCounts, 7)
	for _, info := range ranges {
		expectedNodes[info.Leaseholder].LeaseCount++
		liveCount := 0
		for _, replica := range info.Descriptor.Replicas {
			if expectedNodes[replica.NodeID].ReplicaCount++; replica.NodeID != 1 && replica.IsVoter() {
				liveCount++
			}
		}
		if liveCount < 3 {
			expectedHealth.UnderReplicatedCount++
		}
		if 2*liveCount <= info.Descriptor.CountVoters() {
			expectedHealth.UnavailableCount++
			expectedHealth.UnavailableByFault[meta.FaultNone]++
		}
	}
	for nodeID, expected := range expectedNodes {
		if actual := counts.GetNodeCounts(meta.NodeID(nodeID)); actual != expected {
			t.Fatalf("node %d has counts %+v, expected %+v", nodeID, actual, expected)
		}
	}
	if actual := counts.CountUnhealthy(3, map[meta.NodeID]NodeHealth{2: {}, 3: {}, 4: {}, 5: {}, 6: {}}); actual != expectedHealth {
		t.Fatalf("the health counts are %+v, expected %+v", actual, expectedHealth)
	}
}

func TestEntriesLargerThanAPage(t *testing.T) {
	const rangeCount = 20
	formatKey := func(index int) string { return fmt.Sprintf("%02d%0*d", index, index%3*maxPageBytes/2, 0) }
	d := New()
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(rangeCount) {
		d.UpdateRange(newRange(meta.RangeID(index)<<40+1, 1, formatKey(index), formatKey(index+1)))
	}
	for index := range rangeCount {
		rangeID := meta.RangeID(index)<<40 + 1
		requireKey(t, d.Snapshot, formatKey(index)+"x", rangeID, true)
		if info, _ := d.FindID(rangeID); string(info.Descriptor.Span.Start) != formatKey(index) {
			t.Fatalf("FindID(%d) returned the range at %.2q, expected index %d", rangeID, info.Descriptor.Span.Start, index)
		}
	}
}

func TestMemoryPerRange(t *testing.T) {
	const rangeCount, maxBytesPerRange = 50_000, 65
	measureHeapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	d, initialBytes := New(), measureHeapBytes()
	for i := range rangeCount {
		d.UpdateRange(newRange(meta.RangeID(i+1), 1, fmt.Sprintf("shipment/%010d", i), fmt.Sprintf("shipment/%010d", i+1), 1, 200, 400))
	}
	if bytesPerRange := (measureHeapBytes() - initialBytes) / int64(d.CountRanges()); bytesPerRange > maxBytesPerRange {
		t.Errorf("a range takes %d bytes, expected at most %d", bytesPerRange, maxBytesPerRange)
	}
	runtime.KeepAlive(d)
}

func BenchmarkFindKey(b *testing.B) {
	const rangeCount = 1_000_000
	d, keys := New(), make([][]byte, rangeCount)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "shipment/%010d", i)
		d.UpdateRange(newRange(meta.RangeID(i+1), 1, string(keys[i]), ""))
	}
	for b.Loop() {
		d.FindKey(keys[rand.IntN(rangeCount)])
	}
}

// BenchmarkUpdateRanges loads a directory in key order, as a snapshot does, and then gives every range a new lease.
func BenchmarkUpdateRanges(b *testing.B) {
	const rangeCount, nodeCount = 250_000, 450
	ranges := make([]meta.RangeInfo, rangeCount)
	for i := range ranges {
		ranges[i] = newRange(meta.RangeID(i+1), 1, fmt.Sprintf("shipment/%010d", i), fmt.Sprintf("shipment/%010d", i+1), 1, 200, 400)
	}
	loadDirectory := func() *Directory {
		d := New()
		d.UpdateRanges(ranges, func(Change) {})
		return d
	}
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			loadDirectory()
		}
	})
	b.Run("leases", func(b *testing.B) {
		d := loadDirectory()
		for b.Loop() {
			for node := range nodeCount {
				for i := node; i < rangeCount; i += nodeCount {
					ranges[i].LeaseSequence++
					d.UpdateRange(ranges[i])
				}
				d.GetSnapshot()
			}
		}
	})
}
