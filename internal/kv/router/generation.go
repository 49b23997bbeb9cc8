package router

import "github.com/tidemark-db/tidemark/internal/base/meta"

// readGeneration is the cluster generation of the replicas that have served some reads. The zero value means no read.
type readGeneration struct {
	generation    meta.ClusterGeneration
	hasGeneration bool
}

// GetReadGeneration returns the cluster generation of the replicas that have served result, or nil if it needed none.
func GetReadGeneration(result *ReadResult) *uint32 {
	if !result.source.hasGeneration {
		return nil
	}
	return new(uint32(result.source.generation))
}

// GetPointGeneration returns the cluster generation of the replica that has served result.
func GetPointGeneration(result *GetResult) uint32 {
	return uint32(result.source.generation)
}

// checkGeneration keeps a read from mixing rows from before and after a recovery, which may have dropped writes.
func (r *readGeneration) checkGeneration(generation meta.ClusterGeneration) *Error {
	if r.hasGeneration && generation != r.generation {
		return meta.NewError(meta.CodeHistoryCollected,
			"the read began in cluster generation %d, and a recovery has started generation %d; start it again", r.generation, generation)
	}
	r.generation, r.hasGeneration = generation, true
	return nil
}

// checkResult takes the outcome of a read of the run. It fails that read and the run if an earlier one had another generation.
func (t *Transaction) checkResult(result ReadResult, err error) (ReadResult, error) {
	if err != nil || !result.source.hasGeneration {
		return result, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cause := t.source.checkGeneration(result.source.generation); cause != nil {
		t.generationErr, t.nextGeneration = exportError(cause), max(t.source.generation, result.source.generation)
		return ReadResult{}, t.generationErr
	}
	return result, nil
}

// getGenerationError returns nil unless checkResult has failed a read. nextGeneration is then the higher of the two generations.
func (t *Transaction) getGenerationError() (nextGeneration meta.ClusterGeneration, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nextGeneration, t.generationErr
}
