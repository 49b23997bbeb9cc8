package collection

import (
	"encoding/binary"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// This file reads the system log of data directories up to version 5. Members replay that log from different checkpoints,
// so its holds must change exactly as they did in that version. Their bounds can differ until the first leader commits one.

type boundOrigin uint8

const (
	boundCommitted boundOrigin = iota
	// boundOfVersion5 covers the thresholds of the nodes.
	boundOfVersion5
	// boundUnknown means that the nodes have collected without a bound, as before version 5.
	boundUnknown
)

// provisionalIDMask is an arbitrary constant. It gives an unconfirmed hold of version 5 another ID than the confirmed one.
const provisionalIDMask = 0x9e37_79b9_7f4a_7c15

// DecodeLegacyHold consumes a hold of version 5 or earlier. A confirmed hold keeps the ID that its owner chose.
func DecodeLegacyHold(decoder *wire.Decoder) Hold { return decodeLegacySetHold(decoder).hold }

func decodeLegacySetHold(decoder *wire.Decoder) legacySetHold {
	var id [16]byte
	copy(id[:], decoder.ReadFixed(len(id)))
	hold := Hold{
		ID:        HoldID(binary.BigEndian.Uint64(id[:])),
		Timestamp: wire.ReadInt[hlc.Timestamp](decoder),
		TTL:       wire.ReadInt[time.Duration](decoder),
	}
	isProvisional := id[len(id)-1]&1 != 0
	if isProvisional {
		hold.ID, hold.TTL = hold.ID^provisionalIDMask, min(hold.TTL, InitialHoldTTL)
	}
	return legacySetHold{hold, isProvisional}
}

// DecodeLegacyState consumes the holds of a checkpoint and, if isVersion5, the bounds of the group and of nodeCount nodes.
func DecodeLegacyState(decoder *wire.Decoder, isVersion5 bool, nodeCount int) State {
	s := State{boundOrigin: boundUnknown}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		s.holds = append(s.holds, DecodeLegacyHold(decoder))
	}
	if !isVersion5 {
		return s
	}
	s.bound = max(wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder))
	if isEnforced := decoder.ReadBool(); isEnforced {
		s.boundOrigin = boundOfVersion5
	}
	for range nodeCount {
		wire.ReadInt[hlc.Timestamp](decoder)
		decoder.ReadBool()
	}
	return s
}

// DecodeLegacySetHold consumes the command that created, replaced or released a hold.
func DecodeLegacySetHold(decoder *wire.Decoder) Command {
	return Command{Operation: decodeLegacySetHold(decoder)}
}

// DecodeLegacyRaiseBound consumes the RaiseBound of version 5.
func DecodeLegacyRaiseBound(decoder *wire.Decoder) Command {
	return Command{Operation: legacyRaiseBound{decodeRaiseBound(decoder)}}
}

// DecodeLegacyLowerBound consumes a command of version 5, and returns one without an effect.
func DecodeLegacyLowerBound(decoder *wire.Decoder) Command {
	wire.ReadInt[hlc.Timestamp](decoder)
	wire.ReadInt[uint64](decoder)
	return Command{Operation: RaiseBound{}}
}

// legacySetHold releases the hold if its TTL is zero. It also removes the provisional hold of the same ID.
type legacySetHold struct {
	hold          Hold
	isProvisional bool
}

func (o legacySetHold) applyTo(s *State) error {
	if !o.isProvisional {
		s.removeHold(o.hold.ID ^ provisionalIDMask)
	}
	if s.removeHold(o.hold.ID); o.hold.TTL <= 0 {
		return nil
	}
	return s.addHold(o.hold, MaxHoldCount)
}

type legacyRaiseBound struct{ raise RaiseBound }

func (o legacyRaiseBound) applyTo(s *State) error {
	s.boundOrigin = boundOfVersion5
	return o.raise.applyTo(s)
}

// PlanUpgrade returns the operation that a new leader must propose before any other, or nil.
// unboundedThreshold is the highest threshold that a node can have reached without a bound.
func (s *State) PlanUpgrade(unboundedThreshold hlc.Timestamp) Operation {
	switch s.boundOrigin {
	case boundCommitted:
		return nil
	case boundOfVersion5:
		return adoptBound{s.bound}
	default:
		return adoptBound{max(s.bound, unboundedThreshold)}
	}
}

type adoptBound struct{ bound hlc.Timestamp }

func (o adoptBound) applyTo(s *State) error {
	s.bound, s.boundOrigin = o.bound, boundCommitted
	return nil
}

func decodeRaiseBound(decoder *wire.Decoder) RaiseBound {
	return RaiseBound{wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder)}
}
