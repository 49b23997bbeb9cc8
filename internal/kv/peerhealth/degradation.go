package peerhealth

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Degradation says why a node is degraded.
type Degradation struct {
	Cause Cause
	// Measured is the node's duration when it was last above the limit, and PeerMedian that of its peers.
	Measured, PeerMedian time.Duration
	// Probation is how long the node must be healthy to recover.
	Probation time.Duration
	// HasEnded means that the measurements are healthy again, and only the probation remains.
	HasEnded bool
}

// IsOngoing reports whether the cause of d, which may be nil, still applies.
func (d *Degradation) IsOngoing() bool { return d != nil && !d.HasEnded }

func (d *Degradation) String() string {
	if d.Cause == CauseSpace {
		return "its disk is nearly full"
	}
	return fmt.Sprintf("%s %v, against %v on its peers", causes[d.Cause].measurement, d.Measured.Round(time.Millisecond), d.PeerMedian.Round(time.Millisecond))
}

// AppendTo appends the encoding of d, which may be nil, to buffer.
func (d *Degradation) AppendTo(buffer []byte) []byte {
	if buffer = wire.AppendBool(buffer, d != nil); d == nil {
		return buffer
	}
	buffer = wire.AppendBool(buffer, d.HasEnded)
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, d.Cause), d.Measured), d.PeerMedian), d.Probation)
}

// DecodeDegradation consumes what AppendTo has appended.
func DecodeDegradation(decoder *wire.Decoder) *Degradation {
	if !decoder.ReadBool() {
		return nil
	}
	d := &Degradation{
		HasEnded:   decoder.ReadBool(),
		Cause:      wire.ReadInt[Cause](decoder),
		Measured:   wire.ReadInt[time.Duration](decoder),
		PeerMedian: wire.ReadInt[time.Duration](decoder),
		Probation:  wire.ReadInt[time.Duration](decoder),
	}
	if d.Cause >= CauseCount {
		decoder.Fail()
	}
	return d
}
