package checker

import (
	"fmt"
	"math"
	"strings"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/sample"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Time is a client's real time in Unix microseconds. It must not step within one history.
type Time int64

// Operations whose effect is not bounded by a known time use these values.
const (
	beginningOfTime Time = math.MinInt64
	endOfTime       Time = math.MaxInt64
)

// Interval is the real time between the call of an operation and its return.
type Interval struct {
	Invoked, Returned Time
}

type eventFlags uint16

// The flags of the most frequent events come first, so that they encode in one byte.
const (
	flagWrite eventFlags = 1 << iota
	// flagPresent marks a put, or a read that found the key.
	flagPresent
	// flagFirstKey marks one event of each read request, in order to count requests.
	flagFirstKey
	flagStrong
	flagOwnWriter
	flagLoaded
	flagConditional
	flagReadBack
	flagFailed
	flagConditionFailed
	flagOutcomeUnknown
)

// opaqueWriter stands for the author of a value that has no valid tag. The sequence is then a hash of the value.
const opaqueWriter sample.WriterID = math.MaxUint32

// event is what one operation did to, or saw of, one key.
type event struct {
	key   sample.KeyIndex
	flags eventFlags
	// id identifies the value that was written or read.
	id sample.WriteID
	// timestamp is the read or commit timestamp. It is zero for a write that was not acknowledged.
	timestamp hlc.Timestamp
	// version is the timestamp of the version that was read, or that a conditional write requires. Zero means absent.
	version hlc.Timestamp
	// Interval.Invoked is recorded only for writes and strong reads.
	Interval
}

// hasAnyFlag reports whether any of the flags is set.
func (e *event) hasAnyFlag(flags eventFlags) bool { return e.flags&flags != 0 }

func (e *event) hasVersion() bool {
	return e.hasAnyFlag(flagConditional) || e.hasAnyFlag(flagPresent) && !e.hasAnyFlag(flagWrite)
}

// String describes the event as evidence of a violation.
func (e *event) String() string {
	var text strings.Builder
	switch {
	case e.hasAnyFlag(flagWrite) && e.hasAnyFlag(flagPresent):
		fmt.Fprintf(&text, "put %v at %v", e.id, e.timestamp)
	case e.hasAnyFlag(flagWrite):
		fmt.Fprintf(&text, "delete at %v", e.timestamp)
	case e.hasAnyFlag(flagConditional):
		return fmt.Sprintf("write at %v with if_timestamp %v", e.timestamp+1, e.version)
	case e.hasAnyFlag(flagPresent):
		fmt.Fprintf(&text, "read at %v of value %v with version %v", e.timestamp, e.id, e.version)
	default:
		fmt.Fprintf(&text, "read at %v of no value", e.timestamp)
	}
	if e.hasAnyFlag(flagOutcomeUnknown) {
		text.WriteString(" with outcome_unknown")
	}
	if e.hasAnyFlag(flagWrite | flagStrong) {
		fmt.Fprintf(&text, " invoked %d µs", e.Invoked)
	}
	fmt.Fprintf(&text, " returned %d µs", e.Returned)
	return "[" + text.String() + "]"
}

// partitionCount is prime, so that keys with a common stride still spread over all partitions.
const partitionCount = 251

type partitionID uint8

// eventCodec encodes the events of one block, each relative to its predecessor.
type eventCodec struct {
	returned           Time
	timestamp, version hlc.Timestamp
}

func (c *eventCodec) appendEvent(buffer []byte, e event, writer sample.WriterID) []byte {
	switch {
	case e.id == sample.WriteID{}:
		e.flags |= flagLoaded
	case e.id.Writer == writer:
		e.flags |= flagOwnWriter
	}
	buffer = wire.AppendInt(buffer, e.flags)
	buffer = wire.AppendInt(buffer, e.key/partitionCount)
	buffer = appendDelta(buffer, &c.returned, e.Returned)
	buffer = appendDelta(buffer, &c.timestamp, e.timestamp)
	if e.hasAnyFlag(flagWrite | flagStrong) {
		buffer = wire.AppendInt(buffer, e.Returned-e.Invoked)
	}
	if e.hasVersion() {
		buffer = appendDelta(buffer, &c.version, e.version)
	}
	if !e.hasAnyFlag(flagLoaded | flagOwnWriter) {
		buffer = wire.AppendInt(buffer, e.id.Writer)
	}
	if !e.hasAnyFlag(flagLoaded) {
		buffer = wire.AppendInt(buffer, e.id.Sequence)
	}
	return buffer
}

func (c *eventCodec) decodeEvent(decoder *wire.Decoder, partition partitionID, writer sample.WriterID) event {
	var e event
	e.flags = wire.ReadInt[eventFlags](decoder)
	e.key = wire.ReadInt[sample.KeyIndex](decoder)*partitionCount + sample.KeyIndex(partition)
	e.Returned = readDelta(decoder, &c.returned)
	e.timestamp = readDelta(decoder, &c.timestamp)
	if e.hasAnyFlag(flagWrite | flagStrong) {
		e.Invoked = e.Returned - wire.ReadInt[Time](decoder)
	}
	if e.hasVersion() {
		e.version = readDelta(decoder, &c.version)
	}
	if e.hasAnyFlag(flagOwnWriter) {
		e.id.Writer = writer
	} else if !e.hasAnyFlag(flagLoaded) {
		e.id.Writer = wire.ReadInt[sample.WriterID](decoder)
	}
	if !e.hasAnyFlag(flagLoaded) {
		e.id.Sequence = wire.ReadInt[uint32](decoder)
	}
	return e
}

// appendDelta appends value-*previous in zigzag encoding, and updates *previous.
func appendDelta[T ~int64](buffer []byte, previous *T, value T) []byte {
	delta := value - *previous
	*previous = value
	return wire.AppendInt(buffer, delta<<1^delta>>63)
}

func readDelta[T ~int64](decoder *wire.Decoder, previous *T) T {
	zigzag := wire.ReadInt[uint64](decoder)
	*previous += T(zigzag>>1) ^ -T(zigzag&1)
	return *previous
}
