package arena

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func takeSegment(t *testing.T, a *Arena, residentLimit int, isExpected bool) Address {
	t.Helper()
	index, isTaken := a.TakeSegment(residentLimit)
	if isTaken != isExpected {
		t.Fatalf("TakeSegment returned %t, expected %t", isTaken, isExpected)
	}
	return a.GetStart(index)
}

func TestMemoryIsReusedOnlyAfterEarlierReadersRelease(t *testing.T) {
	for _, segmentBytes := range []int{1 << 10, 4 << 20} {
		a, err := New(3, segmentBytes)
		testkit.RequireNoError(t, err)
		first, second := takeSegment(t, a, 2, true), takeSegment(t, a, 2, true)
		takeSegment(t, a, 2, false)

		earlier := a.Pin()
		a.FreeSegment(a.GetSegment(first))
		takeSegment(t, a, 2, false)
		later := a.Pin()
		earlier.Release()
		third := takeSegment(t, a, 2, true)
		if a.IsValid(0) || a.IsValid(first) || !a.IsValid(second) || !a.IsValid(third+Alignment) || a.GetPointer(third) != a.GetPointer(first) {
			t.Fatalf("address %x does not replace %x beside %x", third, first, second)
		}
		a.FreeSegment(a.GetSegment(second))
		a.ReleaseSegments(1)
		takeSegment(t, a, 2, false)
		later.Release()
		if a.ReleaseSegments(1); a.GetResidentCount() != 1 {
			t.Fatalf("%d segments are resident, expected 1", a.GetResidentCount())
		}
	}
}

func TestSegmentIsAbandonedBeforeItsAddressesRepeat(t *testing.T) {
	a, err := New(1, 1<<10)
	testkit.RequireNoError(t, err)
	a.starts[0].Store(1<<AddressBits - 1<<10)
	a.FreeSegment(a.GetSegment(takeSegment(t, a, 1, true)))
	takeSegment(t, a, 1, false)
}

func TestPopulationStaysAheadAndKeepsContent(t *testing.T) {
	const segmentBytes, populatedCount = populationStepBytes, 3
	const segmentCount = minPopulatedBytes/segmentBytes + populatedCount
	a, err := New(segmentCount, segmentBytes)
	testkit.RequireNoError(t, err)
	taskCount := 0
	for range segmentCount {
		task := a.TakePopulationTask()
		word := (*uint64)(a.GetPointer(takeSegment(t, a, segmentCount, true)))
		if *word = 1; task != nil {
			task()
			taskCount += int(*word)
		}
	}
	if taskCount != populatedCount {
		t.Errorf("%d tasks ran and kept the content, expected %d", taskCount, populatedCount)
	}
}
