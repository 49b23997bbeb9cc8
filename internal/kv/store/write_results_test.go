package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestAnswersAreDeliveredTogether(t *testing.T) {
	for _, count := range []int{2, minBackgroundResults} {
		var a admission
		executor, doneCount := &slowDiskExecutor{}, 0
		results := writeResults{environment: &environment{deps: Dependencies{Executor: executor}}, admission: &a}
		a.limitBytes.Store(1 << 30)
		for i := range count {
			sizeBytes := int64(1 + i%2*maxSmallRequestBytes)
			a.reserveBytes(sizeBytes)
			results.addResult(writeResult{done: func(hlc.Timestamp, *meta.Error) { doneCount++ }}, sizeBytes)
		}
		for range 2 {
			results.deliverResults()
		}
		isInBackground := doneCount == 0
		executor.runBackground()
		if doneCount != count || isInBackground != (count == minBackgroundResults) || a.pendingBytes.Load() != 0 || a.largeBytes.Load() != 0 {
			t.Errorf("%d of %d callbacks ran, in the background: %t; %d bytes stay reserved", doneCount, count, isInBackground, a.pendingBytes.Load())
		}
	}
}

func TestCallbacksAreNotRepeatedAfterAPanic(t *testing.T) {
	results, callCount := &openEmptyStore(t).results, 0
	results.addResult(writeResult{done: func(hlc.Timestamp, *meta.Error) { callCount++ }}, 0)
	results.addResult(writeResult{done: func(hlc.Timestamp, *meta.Error) { panic(callCount) }}, 0)
	defer func() {
		if value := recover(); value != 1 || callCount != 1 {
			t.Errorf("the panic value is %v after %d calls of the first callback, expected 1 and 1", value, callCount)
		}
	}()
	defer results.deliverResults() // as in Store.Process
	results.deliverResults()
}
