package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The split waits for a prepared part whose keys it would divide. The unsplit finds no boundary, and needs no wait.
func TestWaitingSplitDoesNotUndoALaterUnsplit(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.newPutTransactor(firstKey, firstKey+1, secondKey).sendOnlyPrepares(2)
		s.requirePreparedCount(time.Second, 6)
		splitKey, store := (firstKey + 1).GetKey(), s.getLeaseholder(firstKey).getStore()
		isSplitAnswered, isUnsplit := false, false
		store.Split(splitKey, func(*meta.Error) { isSplitAnswered = true })
		s.runFor(10 * time.Millisecond)
		oracle.Require(!isSplitAnswered, "the split has not waited")
		store.Unsplit(splitKey, func(requestErr *meta.Error) { isUnsplit = requestErr == nil })
		s.requireEvent(time.Second, "the unsplit", func() bool { return isUnsplit })
		s.requireEvent(availabilityTimeout, "the answer to the split", func() bool { return isSplitAnswered })
		s.requirePreparedCount(availabilityTimeout, 0)
		oracle.Require(!bytes.Equal(s.model.GetRange(firstKey+1).Descriptor.Span.Start, splitKey), "the range has split after the acknowledged unsplit")
	})
}
