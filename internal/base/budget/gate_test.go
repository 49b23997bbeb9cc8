package budget

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestGateAdmitsAtMostHalfOfTheCurrentProcessors(t *testing.T) {
	const processorCount, maxCount = 4, 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8 * processorCount))
	gate := NewGate()
	runtime.GOMAXPROCS(processorCount)
	var activeCount atomic.Int64
	var group sync.WaitGroup
	for range 1000 {
		group.Go(func() {
			gate.Enter()
			defer gate.Leave()
			if count := activeCount.Add(1); count > maxCount {
				t.Errorf("%d goroutines are inside, expected at most %d", count, maxCount)
			}
			runtime.Gosched()
			activeCount.Add(-1)
		})
	}
	group.Wait()
}
