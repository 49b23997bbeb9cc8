package watch

import (
	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// EstimateBatchBytes returns the memory of changes and of their encoding, while stream sends them.
func EstimateBatchBytes(stream *budget.Stream, changes []meta.Change) int {
	decodedBytes, encodedBytes := 0, 0
	for i := range changes {
		change := &changes[i]
		decodedBytes += change.GetSizeBytes()
		encodedBytes += change.GetSizeBytes() - len(change.Value) + stream.CountEncodedBytes(change.Value)
	}
	return decodedBytes + bufferpool.GetTakenCapacity(encodedBytes)
}
