package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
)

// minBackgroundResults is the number of answers from which another thread calls their callbacks, each of which touches cold memory.
const minBackgroundResults = 128

// writeResults collects the answers of one stage of a pass. Delivered together, they take one wake-up and one socket write per connection.
type writeResults struct {
	*environment
	admission *flowcontrol.Admission

	pending  []writeResult
	admitted flowcontrol.Reservations

	// acknowledgementLimit lets the answers that are delivered together share one reading of the clocks. It is zero before the first.
	acknowledgementLimit hlc.Timestamp
	waitingCommits       commitHeap
}

type writeResult struct {
	done       func(hlc.Timestamp, *meta.Error)
	timestamp  hlc.Timestamp
	requestErr *meta.Error
}

func (wr *writeResults) addResult(result writeResult, sizeBytes int64) {
	wr.pending = append(wr.pending, result)
	wr.admitted.AddRequest(sizeBytes)
}

// deliverResults empties the list before it runs the callbacks, so that none runs again after another has panicked.
func (wr *writeResults) deliverResults() {
	results := wr.pending
	if wr.acknowledgementLimit = 0; len(results) == 0 {
		return
	}
	wr.admission.ReleaseAll(wr.admitted)
	wr.pending, wr.admitted = nil, flowcontrol.Reservations{}
	if len(results) >= minBackgroundResults {
		wr.pending = make([]writeResult, 0, len(results))
		wr.deps.Executor.Go(func() { runCallbacks(results) })
		return
	}
	runCallbacks(results)
	clear(results)
	wr.pending = results[:0]
}

func runCallbacks(results []writeResult) {
	for _, result := range results {
		result.done(result.timestamp, result.requestErr)
	}
}

func (wr *writeResults) failProposal(p *proposal, requestErr *meta.Error) {
	for i := range p.writes {
		wr.finishWrite(&p.writes[i], 0, requestErr)
	}
	if p.done != nil {
		p.done(requestErr)
	}
}

func (wr *writeResults) finishWrite(w *pendingWrite, timestamp hlc.Timestamp, requestErr *meta.Error) {
	w.releaseLock()
	wr.addResult(writeResult{done: w.done, timestamp: timestamp, requestErr: requestErr}, w.sizeBytes)
}
