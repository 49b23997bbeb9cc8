package workload

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/tools/checker"
)

// sink receives finished requests. All fields are guarded by mutex.
type sink struct {
	mutex    sync.Mutex
	recorder *checker.Recorder
	// regions is indexed by lane.regionIndex, and finishedCounts by lane.index.
	regions        []regionMeasurements
	finishedCounts []int
}

// sinkSet has one sink per processor. Completions run on the drivers' goroutines, and moving
// a shared sink's cache lines between their cores would cost more than the rest of a request.
type sinkSet struct {
	sinks []*sink
	// affinity remembers each processor's sink. When the pool forgets one, two processors may share a sink.
	affinity  sync.Pool
	nextIndex atomic.Uint32
}

func newSinkSet(history *checker.HistoryWriter, regionCount, laneCount int) *sinkSet {
	const countsPerCacheLine = 8
	set := &sinkSet{}
	for range runtime.GOMAXPROCS(0) {
		set.sinks = append(set.sinks, &sink{
			recorder: history.NewRecorder(), regions: make([]regionMeasurements, regionCount),
			finishedCounts: make([]int, laneCount, laneCount+countsPerCacheLine),
		})
	}
	set.affinity.New = func() any { return set.sinks[int(set.nextIndex.Add(1))%len(set.sinks)] }
	return set
}

// lockSink returns the current processor's sink, which the caller passes to unlockSink.
func (s *sinkSet) lockSink() *sink {
	local := s.affinity.Get().(*sink)
	local.mutex.Lock()
	return local
}

func (s *sinkSet) unlockSink(local *sink) {
	local.mutex.Unlock()
	s.affinity.Put(local)
}

func (s *sinkSet) countFinished(laneIndex int) int {
	total := 0
	for _, each := range s.sinks {
		each.mutex.Lock()
		total += each.finishedCounts[laneIndex]
		each.mutex.Unlock()
	}
	return total
}
