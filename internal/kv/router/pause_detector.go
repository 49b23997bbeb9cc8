package router

import (
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// pauseDetector checks the first pong of a client, which its clock accepts from any node. A gateway leaves it at the zero value.
type pauseDetector struct {
	pause atomic.Pointer[apiconvert.PossiblePause]
	mutex sync.Mutex
	// seedTime is a lower bound of the cluster time at dialedAt, or zero.
	seedTime Timestamp
	dialedAt hlc.Instant
}

func (d *pauseDetector) getPause() apiconvert.PossiblePause {
	if pause := d.pause.Load(); pause != nil {
		return *pause
	}
	return apiconvert.PossiblePause{}
}

// recordFirstTopology takes the client's wall clock from after the arrival of topology.
func (d *pauseDetector) recordFirstTopology(topology *tidemarkv1.Topology, wall Timestamp, now hlc.Instant) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.seedTime, d.dialedAt = Timestamp(topology.GetAgeClock()), now
	d.pause.Store(new(apiconvert.FindPossiblePause(topology, wall)))
}

// recordFirstPong adds the lag of reading behind the node that has answered Dial, if that exceeds the error of two clocks.
// It precedes the synchronization of the clock with reading.
func (d *pauseDetector) recordFirstPong(reading hlc.Reading, sentAt hlc.Instant) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	elapsed := sentAt.Sub(d.dialedAt)
	lag := d.seedTime.Add(elapsed).Sub(reading.Time)
	if d.seedTime != 0 && reading.IsSynchronized() && lag > hlc.MaxSampleError+hlc.GetMaxClockError(elapsed) {
		// A concurrent pong of the same node then adds nothing.
		d.seedTime = d.seedTime.Add(-lag)
		d.pause.Store(new(d.getPause().AddLag(lag, reading.Time)))
	}
}
