package memory

import "testing"

func TestHeapIsTrimmedOnlyWhileIdleAndGrown(t *testing.T) {
	const liveBytes = 200 << 20
	usage, trimCount := heapUsage{residentBytes: 2 * liveBytes}, 0
	trimmer := Trimmer{readUsage: func() heapUsage { return usage }, trimHeap: func() { usage.residentBytes, trimCount = liveBytes, trimCount+1 }}
	for _, step := range []struct {
		description       string
		sampleCount       int
		allocatedBytes    int64
		hasRequests       bool
		expectedTrimCount int
	}{
		{"allocation", 3, 2 * maxIdleAllocationBytes, false, 0},
		{"requests", 3, 0, true, 0},
		{"the first idle sample", 1, 0, false, 1},
		{"a long idle period", 100, 0, false, 2},
		{"little garbage", 12, 1 << 20, false, 2},
		{"more garbage", 1, 1 << 20, false, 3},
	} {
		for range step.sampleCount {
			usage.allocatedBytes += step.allocatedBytes
			usage.residentBytes += step.allocatedBytes
			trimmer.TakeSample(step.hasRequests)
		}
		if trimCount != step.expectedTrimCount {
			t.Fatalf("%d trims after %s, expected %d", trimCount, step.description, step.expectedTrimCount)
		}
	}
}
