package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// newReadingTransactor returns a client that writes firstKey, and has read readKey readCount times.
func (s *simulation) newReadingTransactor(readKey oracle.KeyIndex, readCount int) *transactor {
	whole := &meta.Transaction{
		Writes: []meta.Mutation{s.makeMutation(firstKey)}, ReadTimestamp: s.readClusterTime(), ReadKeys: slices.Repeat([][]byte{readKey.GetKey()}, readCount),
	}
	return s.newTransactor(whole, s.makeTransactionHeader(), 0, 0)
}

// Virtual time does not advance during a pass, so only a budget of zero is ever exhausted.
func TestCommitsBeyondTheLockBudgetWaitForLaterPasses(t *testing.T) {
	t.Parallel()
	const commitCount = 20
	p := newTransactionParameters(3)
	p.node.Store.MaxLockTimePerPass = 0
	runScenario(t, p, func(s *scenario) {
		holder := s.getLeaseholder(firstKey)
		s.requireLease(secondKey, holder)
		firstIndex := holder.getReplicaStatus(firstKey).AppliedIndex
		var clients []*transactor
		for range commitCount {
			clients = append(clients, s.newPutTransactor(firstKey), s.newPutTransactor(secondKey))
		}
		for _, client := range clients {
			client.beginAttempt()
		}
		s.requireEvent(time.Second, "all commits", func() bool {
			return !slices.ContainsFunc(clients, func(client *transactor) bool { return client.committedAt == 0 })
		})
		entryCount := holder.getReplicaStatus(firstKey).AppliedIndex - firstIndex
		oracle.Require(entryCount >= commitCount, "%d commits are in %d entries, expected one pass and so one entry for each", commitCount, entryCount)
	})
}

func TestReadKeysCountTowardTheRequestsInProgress(t *testing.T) {
	t.Parallel()
	const readCount = 5000
	p := newTransactionParameters(3)
	p.node.Store.PendingBytes = 1 << 20
	runScenario(t, p, func(s *scenario) {
		clients := []*transactor{s.newReadingTransactor(firstKey+1, readCount), s.newReadingTransactor(firstKey+1, readCount)}
		for _, client := range clients {
			client.beginAttempt()
		}
		s.requireEvent(10*time.Millisecond, "a refusal as overloaded", func() bool {
			return slices.ContainsFunc(clients, func(client *transactor) bool {
				return client.coordinator.GetLastError() != nil && client.coordinator.GetLastError().Code == meta.CodeOverloaded
			})
		})
	})
}
