package store

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
)

// minBackgroundSteps is the number of answered steps from which another thread calls the callbacks, each of which touches cold memory.
const minBackgroundSteps = 128

// writeResults collects the answers of one stage of a pass. Delivered together, they take one wake-up and one socket write per connection.
type writeResults struct {
	*environment
	admission *flowcontrol.Controller

	pending   []meta.WriteResult
	stepCount int
	admitted  flowcontrol.Reservations

	// acknowledgementLimit lets the answers that are delivered together share one reading of the clocks. It is zero before the first.
	acknowledgementLimit hlc.Timestamp
	waitingCommits       commitHeap
}

// addResult returns a zero result for the caller to fill.
func (wr *writeResults) addResult(sizeBytes int64) *meta.WriteResult {
	wr.pending = append(wr.pending, meta.WriteResult{})
	wr.admitted.AddRequest(sizeBytes)
	return &wr.pending[len(wr.pending)-1]
}

// deliverResults empties the list before it runs the callbacks, so that none runs again after another has panicked.
func (wr *writeResults) deliverResults() {
	results, stepCount := wr.pending, wr.stepCount
	if wr.acknowledgementLimit = 0; len(results) == 0 {
		return
	}
	wr.admission.ReleaseAll(wr.admitted)
	wr.pending, wr.stepCount, wr.admitted = nil, 0, flowcontrol.Reservations{}
	if stepCount >= minBackgroundSteps {
		wr.pending = make([]meta.WriteResult, 0, len(results))
		wr.deps.Executor.Go(func() { runCallbacks(results) })
		return
	}
	runCallbacks(results)
	if cap(results) <= maxIdleInboxLength {
		clear(results)
		wr.pending = results[:0]
	}
}

// runCallbacks makes one call for consecutive results with the same receiver.
func runCallbacks(results []meta.WriteResult) {
	for len(results) > 0 {
		receiver, count := results[0].Callback.Receiver, 1
		for count < len(results) && results[count].Callback.Receiver == receiver {
			count++
		}
		receiver.FinishWrites(results[:count])
		results = results[count:]
	}
}

func (wr *writeResults) failProposal(p *proposal, requestErr *meta.Error) {
	for i := range p.getWrites() {
		wr.finishWrite(&p.writes[i], 0, requestErr)
	}
	if p.done != nil {
		p.done(requestErr)
	}
}

// finishWrite needs w.write only with an error.
func (wr *writeResults) finishWrite(w *pendingWrite, timestamp hlc.Timestamp, requestErr *meta.Error) {
	w.releaseLock()
	result := wr.addResult(w.sizeBytes)
	w.fillResult(result, timestamp)
	if result.Err = requestErr; w.step != nil {
		wr.stepCount++
	} else if requestErr != nil {
		result.Key = bytes.Clone(w.write.Key)
	}
}

func (w *pendingWrite) fillResult(result *meta.WriteResult, timestamp hlc.Timestamp) {
	result.Callback, result.Timestamp, result.Sum, result.AdmittedAt = w.callback, timestamp, w.result.Value, w.admittedAt
}
