package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// reserveKey sends a commit that reads the interval through key, writes key, conflicts, and reserves both.
func (s *scenario) reserveKey(start []byte, key oracle.KeyIndex, readTimestamp, priority hlc.Timestamp) {
	whole := &meta.Transaction{
		ReadTimestamp: readTimestamp, ReadSpans: []meta.Span{{Start: start, End: append(key.GetKey(), 0)}}, Writes: []meta.Mutation{s.makeMutation(key)},
	}
	s.requireConflict(s.newTransactor(whole, s.makeTransactionHeader(), priority, meta.MinReservingConflicts))
}

func (s *scenario) isKeyReserved(key oracle.KeyIndex) bool {
	put := s.startPut(s.holder, key)
	s.runFor(300 * time.Millisecond)
	return put.acknowledgedAt == 0
}

func TestKnownIssueEqualFirstReadTimestampsEndEachOthersReservations(t *testing.T) {
	t.Parallel()
	var violation error
	for _, priorityDifference := range []hlc.Timestamp{1, 0} {
		runScenario(t, newTransactionParameters(3), func(s *scenario) {
			const otherKey = firstKey + 1
			readTimestamp := s.readClusterTime()
			s.runFor(time.Second) // The leaseholder's time can be behind readTimestamp.
			s.writeKeys(firstKey, otherKey)
			s.reserveKey(firstKey.GetKey(), firstKey, readTimestamp, readTimestamp)
			s.reserveKey(otherKey.GetKey(), otherKey, readTimestamp, readTimestamp-priorityDifference)
			if !s.isKeyReserved(firstKey) {
				oracle.Require(priorityDifference == 0, "a put has passed a reservation, although the priorities differ")
				violation = fmt.Errorf("the reservation of key %d has ended that of key %d", otherKey, firstKey)
			}
		})
	}
	testkit.RequireKnownIssue(t, violation)
}

// The consumer of a queue has read its first row. After a conflict, its next run reads the row after that.
func TestKnownIssueReservationOmitsTheNextRowOfAScan(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		const nextKey = firstKey + 1
		readTimestamp := s.readClusterTime()
		s.runFor(time.Second) // The leaseholder's time can be behind readTimestamp.
		s.writeKeys(firstKey, nextKey)
		s.reserveKey(firstKey.GetKey(), firstKey, readTimestamp, readTimestamp)
		if !s.isKeyReserved(nextKey) {
			violation = fmt.Errorf("a put of key %d has passed the reservation of a scan through key %d", nextKey, firstKey)
		}
		oracle.Require(s.isKeyReserved(firstKey), "key %d has no reservation", firstKey)
	})
	testkit.RequireKnownIssue(t, violation)
}
