package transaction

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// checkResult takes the outcome of a read of the run. It fails that read and the run if an earlier one had another generation.
func (t *Transaction) checkResult(result router.ReadResult, err error) (router.ReadResult, error) {
	generation := router.GetReadGeneration(&result)
	if err != nil || generation == nil {
		return result, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.generation == nil {
		t.generation = generation
	}
	if first, second := meta.ClusterGeneration(*t.generation), meta.ClusterGeneration(*generation); first != second {
		t.generationErr, t.nextGeneration = meta.NewGenerationChangeError(first, second), max(first, second)
		return router.ReadResult{}, t.generationErr
	}
	return result, nil
}

// getGenerationError returns nil unless checkResult has failed a read. nextGeneration is then the higher of the two generations.
func (t *Transaction) getGenerationError() (nextGeneration meta.ClusterGeneration, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nextGeneration, t.generationErr
}
