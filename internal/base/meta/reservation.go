package meta

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// MinReservingConflicts is the Step.ConflictCount from which a commit reserves its keys against younger writers.
	MinReservingConflicts = 3
	// ReservationPerConflict is the length of a reservation for each conflict.
	ReservationPerConflict = 250 * time.Millisecond
	// MinReservation is the shortest reservation, and the time for which a renewal extends one.
	MinReservation = MinReservingConflicts * ReservationPerConflict
	// RenewalMaxTimestamp is the Write.MaxTimestamp of a renewal. No commit can satisfy it.
	RenewalMaxTimestamp hlc.Timestamp = 1
)

// IsRenewal reports whether a commit with header and conflictCount only extends the reservations of its priority.
// Each of its parts is refused with CodeTimestampRefused. A leaseholder without renewals logs that refusal, and reserves the keys anew.
func IsRenewal(header *Write, conflictCount int) bool {
	return conflictCount >= MinReservingConflicts && header.MaxTimestamp == RenewalMaxTimestamp && !header.HasRequestID()
}
