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
		return meta.NewGenerationChangeError(r.generation, generation)
	}
	r.generation, r.hasGeneration = generation, true
	return nil
}
