package apiconvert

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// pauseConfirmation is the liveness TTL plus the error of two clocks. An expiration that is this far above a node's time was granted later.
const pauseConfirmation = 4 * time.Second

// minShortenedBound exceeds the usual lag of a follower, which must still be able to answer.
const minShortenedBound = 4 * time.Second

// maxCorrectionGap exceeds the interval in which time_of_day_floor rises during a correction: a new system leader first waits for a minute.
const maxCorrectionGap = 2 * time.Minute

// PossiblePause is the lead of a new client's time over a node's. Either clock is wrong, or a pause has stopped both clocks
// of the node, which then measures a staleness from the start of that pause. The zero value is no lead.
type PossiblePause struct {
	duration time.Duration
	// minExpiration proves that the node has had the time from the system group since.
	minExpiration hlc.Timestamp
}

// FindPossiblePause takes the client's wall clock from after the arrival of topology. An earlier one would subtract the wait for it from the pause.
func FindPossiblePause(topology *tidemarkv1.Topology, wall hlc.Timestamp) PossiblePause {
	if topology.GetAgeExpiration() == 0 {
		return PossiblePause{}
	}
	// A pause adds to the lead over both the node's cluster time and its wall clock. The former follows most wall clocks,
	// so one wrong wall clock does not count. If the cluster time may be ahead, which would hide a pause, the larger lead counts.
	pendingLead := topology.GetTimeOfDayOffset().AsDuration()
	lead := wall.Sub(hlc.Timestamp(topology.GetClock())) - pendingLead
	if lead < -2*hlc.MaxSampleError || time.Duration(topology.GetAgeExpiration()-topology.GetTimeOfDayFloor()) < maxCorrectionGap {
		lead = max(lead, lead+pendingLead-topology.GetExcessClockOffset().AsDuration())
	}
	return PossiblePause{}.AddLag(max(lead, 0), hlc.Timestamp(topology.GetAgeClock()))
}

// AddLag returns the pause with the lag of a node whose cluster time was nodeTime.
func (p PossiblePause) AddLag(lag time.Duration, nodeTime hlc.Timestamp) PossiblePause {
	if !p.CanExceedTolerance(0, 0, 0) {
		p = PossiblePause{} // It needs no confirmation.
	}
	return PossiblePause{duration: p.duration + lag, minExpiration: max(p.minExpiration, nodeTime.Add(pauseConfirmation))}
}

// GetBoundReduction returns by how much a shorter maxStaleness covers the pause, on a clock with expiration.
// It is zero if the pause is within the tolerance, or too long for that.
func (p PossiblePause) GetBoundReduction(maxStaleness time.Duration, expiration hlc.Timestamp) time.Duration {
	if !p.CanExceedTolerance(maxStaleness, 0, expiration) || maxStaleness-p.duration < minShortenedBound {
		return 0
	}
	return p.duration
}

// CanExceedTolerance reports whether the pause can make staleness miss its documented error, on a clock with expiration.
// reduction is an earlier result of GetBoundReduction that the read has applied, or zero.
func (p PossiblePause) CanExceedTolerance(staleness, reduction time.Duration, expiration hlc.Timestamp) bool {
	return expiration < p.minExpiration && p.duration-reduction > hlc.MaxSampleError+hlc.GetMaxClockError(staleness)
}
