package apiconvert

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// pauseConfirmation is the liveness TTL plus the error of two clocks. An expiration that is this far above a node's time was granted later.
const pauseConfirmation = 4 * time.Second

// PossiblePause is the lead of a new client's wall clock over a node's. Either clock is wrong, or a pause has stopped both clocks
// of the node, which then measures a staleness from the start of that pause. The zero value is no lead.
type PossiblePause struct {
	duration time.Duration
	// minExpiration proves that the node has had the time from the system group since.
	minExpiration hlc.Timestamp
}

// FindPossiblePause takes the client's wall clock from before its request for topology.
func FindPossiblePause(topology *tidemarkv1.Topology, wall hlc.Timestamp) PossiblePause {
	if topology.GetAgeExpiration() == 0 {
		return PossiblePause{}
	}
	nodeWall := hlc.Timestamp(topology.GetClock()).Add(topology.GetExcessClockOffset().AsDuration())
	return PossiblePause{duration: wall.Sub(nodeWall), minExpiration: hlc.Timestamp(topology.GetAgeClock()).Add(pauseConfirmation)}
}

// CanExceedTolerance reports whether the pause can make staleness miss its documented error, on a clock with expiration.
func (p PossiblePause) CanExceedTolerance(staleness time.Duration, expiration hlc.Timestamp) bool {
	return expiration < p.minExpiration && p.duration > hlc.MaxSampleError+hlc.GetMaxClockError(staleness)
}
