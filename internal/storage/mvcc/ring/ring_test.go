package ring

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestMemoryIsReusedOnlyAfterEarlierReadersRelease(t *testing.T) {
	for _, capacityBytes := range []int{1 << 10, 8 << 20} {
		r, err := New(capacityBytes, capacityBytes/2)
		testkit.RequireNoError(t, err)
		checkAllocation := func(expected bool) Address {
			t.Helper()
			address, isAllocated := r.Allocate(capacityBytes / 2)
			if isAllocated != expected {
				t.Fatalf("Allocate returned %t, expected %t", isAllocated, expected)
			}
			return address
		}
		first, second := checkAllocation(true), checkAllocation(true)
		checkAllocation(false)

		earlier := r.Pin()
		r.FreeBefore(second)
		checkAllocation(false)
		later := r.Pin()
		earlier.Release()
		third := checkAllocation(true)
		if earlier.Tail != first || later.Tail != second || third <= second || r.GetPointer(third) != r.GetPointer(first) {
			t.Fatalf("tails %d and %d, addresses %d, %d and %d", earlier.Tail, later.Tail, first, second, third)
		}
		r.FreeBefore(third)
		checkAllocation(false)
		later.Release()
		checkAllocation(true)
	}
}

func TestPopulationStaysAheadOfTheFirstPassAndKeepsContent(t *testing.T) {
	const capacityBytes, allocationBytes = minPopulatedBytes + 3*populationStepBytes + 1<<20, 1 << 20
	r, err := New(capacityBytes, allocationBytes)
	testkit.RequireNoError(t, err)
	taskCount := 0
	for usedBytes := uint64(allocationBytes); usedBytes < 2*capacityBytes; usedBytes += allocationBytes {
		r.FreeBefore(r.GetHead())
		address, _ := r.Allocate(allocationBytes)
		word := (*uint64)(r.GetPointer(address))
		*word = usedBytes
		for task := r.TakePopulationTask(); task != nil; task = r.TakePopulationTask() {
			task()
			taskCount++
		}
		if expectedBytes := min(usedBytes+populationStepBytes, capacityBytes); *word != usedBytes || usedBytes >= minPopulatedBytes && r.populatedBytes < expectedBytes {
			t.Fatalf("after %d bytes, the last word is %d and %d bytes are populated", usedBytes, *word, r.populatedBytes)
		}
	}
	if taskCount != 4 {
		t.Errorf("taskCount is %d, expected 4", taskCount)
	}
}
