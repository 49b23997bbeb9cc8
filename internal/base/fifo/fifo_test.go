package fifo

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestQueueMatchesASliceAndRetainsNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected []int
		initial, lastValue := make([]int, rapid.IntRange(0, 4).Draw(t, "initialLength")), 0
		queue.Reset(initial)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				oldLength := len(expected)
				for range rapid.IntRange(0, 50).Draw(t, "count") {
					lastValue++
					expected = append(expected, lastValue)
				}
				queue.Append(expected[oldLength:]...)
			},
			"removeFirst": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				queue.RemoveFirst(count)
				expected = expected[count:]
			},
			"truncate": func(t *rapid.T) {
				count := rapid.IntRange(0, len(expected)).Draw(t, "count")
				queue.Truncate(count)
				expected = expected[:count]
			},
			"": func(t *rapid.T) {
				if !slices.Equal(queue.GetAll(), expected) || queue.GetLength() != len(expected) {
					t.Fatalf("the queue holds %v, expected %v", queue.GetAll(), expected)
				}
				isRemoved := func(value int) bool { return value != 0 && !slices.Contains(expected, value) }
				if slots := slices.Concat(queue.array[:cap(queue.array)], initial); slices.ContainsFunc(slots, isRemoved) || queue.isTooLarge(len(expected)) {
					t.Fatalf("the arrays hold %v for the elements %v", slots, expected)
				}
			},
		})
	})
}

func TestQueueOfSteadyLengthAllocatesNothing(t *testing.T) {
	for _, length := range []int{0, 1, 5, 1000} {
		var queue Queue[int]
		queue.Reset(make([]int, 2))
		queue.Append(make([]int, length)...)
		allocationCount := testing.AllocsPerRun(1, func() {
			for value := range 10_000 {
				queue.Append(value)
				queue.RemoveFirst(1)
			}
		})
		if allocationCount != 0 {
			t.Errorf("a queue of length %d makes %v allocations", length, allocationCount)
		}
	}
}
