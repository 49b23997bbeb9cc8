package store

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestOnlyTheOldestReservationsStayBeyondTheLimit(t *testing.T) {
	locks := &rangeLocks{}
	for _, priority := range []hlc.Timestamp{3, 2, 4, 1} {
		reservation := locks.newLock(priority, 0)
		reservation.SetWrite(&meta.Write{Key: []byte{byte(priority)}})
		reservation.Owner.sizeBytes = maxReservedBytes / 2
		locks.addReservation(reservation)
	}
	for key := range byte(5) {
		if isReserved := locks.queued.CoversWrite(&meta.Write{Key: []byte{key}}); isReserved != slices.Contains([]byte{1, 2}, key) {
			t.Errorf("the reservation with priority %d exists: %t, expected only 1 and 2", key, isReserved)
		}
	}
}

func TestReplicaThatHasExhaustedTheLockBudgetHasTheLastTurn(t *testing.T) {
	s := openFollowerStore(t)
	served, other := s.replicas.GetReplica(1), s.replicas.GetReplica(2)
	s.locks.budget = lockBudget{newWrites: lockUsage{isExhausted: true}, lastServed: served}
	for _, r := range []*localReplica{served, other} {
		if r.waiting = (&waitingRequests{}); !s.locks.deferToNextPass(r, &pendingWrite{}) {
			t.Fatalf("range %d is not deferred", r.getRangeID())
		}
	}
	if s.locks.renewBudget(); !slices.Equal(s.scheduler.queue, []*localReplica{other, served}) {
		t.Errorf("%d replicas are queued, expected range 2 and then range 1", len(s.scheduler.queue))
	}
}
