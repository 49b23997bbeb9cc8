package budget

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestGateAdmitsAtMostHalfOfTheProcessors(t *testing.T) {
	gate, maxCount := NewGate(), int64(runtime.GOMAXPROCS(0)+1)/2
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
