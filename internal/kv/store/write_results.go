package store

import (
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// minBackgroundResults is the number of answers from which another thread calls their callbacks, each of which touches cold memory.
const minBackgroundResults = 128

// writeResults collects the answers of one stage of a pass. Delivered together, they take one wake-up and one socket write per connection.
type writeResults struct {
	results  []writeResult
	admitted admittedBytes
}

type writeResult struct {
	done      func(hlc.Timestamp, *meta.Error)
	timestamp hlc.Timestamp
	refusal   *meta.Error
}

func (w *writeResults) addResult(result writeResult, sizeBytes int64) {
	w.results = append(w.results, result)
	w.admitted.addRequest(sizeBytes)
}

func (s *Store) deliverResults() { s.pipeline.results.deliverResults(&s.admission, s.deps.Executor) }

func (w *writeResults) deliverResults(admission *admission, executor eventloop.Executor) {
	results := w.results
	if len(results) == 0 {
		return
	}
	admission.releaseAll(w.admitted)
	if len(results) >= minBackgroundResults {
		*w = writeResults{results: make([]writeResult, 0, len(results))}
		executor.Go(func() { runCallbacks(results) })
		return
	}
	runCallbacks(results)
	clear(results)
	*w = writeResults{results: results[:0]}
}

func runCallbacks(results []writeResult) {
	for _, result := range results {
		result.done(result.timestamp, result.refusal)
	}
}
