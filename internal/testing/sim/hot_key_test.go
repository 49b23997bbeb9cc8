package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Each commit of secondKey locks it while it queues for firstKey, until a recovery aborts that attempt. Its next one is still older than the put.
func TestPutWaitsForOneLockBesideTheCommitsOfAHotKey(t *testing.T) {
	t.Parallel()
	for _, key := range []oracle.KeyIndex{firstKey, secondKey} {
		runScenario(t, newDistantRegionParameters(newTransactionParameters(3)), func(s *scenario) {
			var clients []*transactor
			for index := range 44 {
				otherKey := thirdKey
				if index >= 40 {
					otherKey = secondKey
				}
				whole := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(firstKey), s.makeMutation(otherKey)}}
				clients = append(clients, s.newTransactor(whole, s.makeTransactionHeader(), s.readClusterTime(), 0))
				clients[index].beginAttempt()
				s.runFor(25 * time.Millisecond)
			}
			put := s.startPut(s.getLeaseholder(key), key)
			s.requireEvent(1500*time.Millisecond, "the put", func() bool { return put.acknowledgedAt != 0 })
			for _, client := range clients {
				s.requireEvent(30*time.Second, "each commit", func() bool { return client.committedAt != 0 })
			}
		})
	}
}
