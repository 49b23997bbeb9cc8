package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
)

func TestAnswersAreDeliveredTogether(t *testing.T) {
	for _, count := range []int{2, minBackgroundSteps} {
		var a flowcontrol.Controller
		executor, doneCount := &slowDiskExecutor{}, 0
		results := writeResults{environment: &environment{deps: Dependencies{Executor: executor}}, admission: &a}
		a.SetLimit(1 << 30)
		for i := range count {
			sizeBytes := int64(1 + i%2*(1<<20))
			_ = a.Admit(flowcontrol.Request{SizeBytes: sizeBytes})
			callback := meta.NewWriteCallback(func(meta.WriteResult) { doneCount++ })
			results.finishWrite(&pendingWrite{callback: callback, step: &pendingStep{}, sizeBytes: sizeBytes}, 0, nil)
		}
		for range 2 {
			results.deliverResults()
		}
		isInBackground := doneCount == 0
		executor.runBackground()
		if doneCount != count || isInBackground != (count == minBackgroundSteps) || a.GetPendingBytes() != 0 {
			t.Errorf("%d of %d callbacks ran, in the background: %t; %d bytes stay reserved", doneCount, count, isInBackground, a.GetPendingBytes())
		}
	}
}

func TestCallbacksAreNotRepeatedAfterAPanic(t *testing.T) {
	results, callCount := &openEmptyStore(t).results, 0
	results.addResult(0).Callback = meta.NewWriteCallback(func(meta.WriteResult) { callCount++ })
	results.addResult(0).Callback = meta.NewWriteCallback(func(meta.WriteResult) { panic(callCount) })
	defer func() {
		if value := recover(); value != 1 || callCount != 1 {
			t.Errorf("the panic value is %v after %d calls of the first callback, expected 1 and 1", value, callCount)
		}
	}()
	defer results.deliverResults() // as in Store.Process
	results.deliverResults()
}
