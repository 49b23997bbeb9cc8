package processors

import (
	"runtime"
	"testing"
)

func TestHalfCountFollowsTheCurrentProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for processorCount, expected := range map[int]int{1: 1, 3: 2, 8: 4} {
		if runtime.GOMAXPROCS(processorCount); GetHalfCount() != expected {
			t.Errorf("GetHalfCount is %d with %d processors, expected %d", GetHalfCount(), processorCount, expected)
		}
	}
}
