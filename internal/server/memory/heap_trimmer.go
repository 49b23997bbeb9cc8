package memory

import "runtime/debug"

const (
	// maxIdleAllocationBytes, between two samples, is above what the system group's leader allocates for 1,000 idle nodes.
	maxIdleAllocationBytes = 4 << 20
	// minTrimmedHeapBytes is the size below which a trim gains too little.
	minTrimmedHeapBytes = 32 << 20
	// An idle heap is trimmed again once it has grown by minTrimGrowthBytes and by 1/trimGrowthDivisor.
	minTrimGrowthBytes = 6 << 20
	trimGrowthDivisor  = 16
	// secondTrimSampleCount leaves time for pools, timers and retained log entries to release what the busy period used.
	secondTrimSampleCount = 8
)

// heapUsage is a sample of the Go runtime's memory.
type heapUsage struct {
	// allocatedBytes is a total since the process started.
	allocatedBytes, residentBytes int64
}

// Trimmer returns an idle node's garbage to the operating system. The runtime would keep headroom
// for as much garbage as there is live heap, although an idle node takes minutes to fill it.
type Trimmer struct {
	readUsage func() heapUsage
	trimHeap  func()

	allocatedBytes int64
	// idleSampleCount is the number of samples since the node was last busy.
	idleSampleCount int
	// trimmedBytes is the resident size after the last trim.
	trimmedBytes int64
}

// NewTrimmer takes a function that precedes each trim, because returning pages cannot be preempted.
func NewTrimmer(expandProcessors func()) *Trimmer {
	return &Trimmer{readUsage: readHeapUsage, trimHeap: func() {
		expandProcessors()
		debug.FreeOSMemory()
	}}
}

// TakeSample is called about once a second. hasRequests says whether the node has served any recently.
func (t *Trimmer) TakeSample(hasRequests bool) {
	usage := t.readUsage()
	if t.idleSampleCount++; hasRequests || usage.allocatedBytes-t.allocatedBytes > maxIdleAllocationBytes {
		t.idleSampleCount = 0
	}
	t.allocatedBytes = usage.allocatedBytes
	hasGrown := usage.residentBytes > t.trimmedBytes+max(minTrimGrowthBytes, t.trimmedBytes/trimGrowthDivisor)
	if t.idleSampleCount > 0 && usage.residentBytes > minTrimmedHeapBytes && (hasGrown || t.idleSampleCount == secondTrimSampleCount) {
		t.trimHeap()
		t.trimmedBytes = t.readUsage().residentBytes
	}
}

func readHeapUsage() heapUsage {
	return heapUsage{
		allocatedBytes: readMetrics("/gc/heap/allocs:bytes"),
		residentBytes:  readMetrics("/memory/classes/total:bytes", "/memory/classes/heap/released:bytes"),
	}
}
