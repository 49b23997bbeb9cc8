package processors

import (
	"runtime"
	"slices"
	"testing"
)

func TestLongTaskGetsAProcessorOfItsOwn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	var counts []int
	var nestTasks func(depth int) error
	nestTasks = func(depth int) error {
		if counts = append(counts, runtime.GOMAXPROCS(0)); depth == 0 {
			return nil
		}
		return RunLongTask(func() error { return nestTasks(depth - 1) })
	}
	for _, step := range []struct {
		isShrunk bool
		expected []int
	}{{true, []int{1, 2, 3, 3}}, {true, []int{1, 2}}, {false, []int{3, 3}}} {
		counts = nil
		SetShrunk(step.isShrunk)
		if err := nestTasks(len(step.expected) - 1); err != nil || !slices.Equal(counts, step.expected) {
			t.Errorf("with isShrunk %t, GOMAXPROCS by the number of long tasks is %v, expected %v; error %v", step.isShrunk, counts, step.expected, err)
		}
	}
}
