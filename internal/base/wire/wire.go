// Package wire holds the primitives of the binary formats used between nodes and on disk:
// unsigned varints, booleans and length-prefixed byte strings.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports input that is truncated, has trailing bytes or holds a value out of range.
var ErrMalformed = errors.New("malformed encoding")

const continuationBits = 0x8080808080808080

// Integer is any integer type that is encoded as a varint. A negative value takes ten bytes.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int32 | ~int64
}

// AppendInt appends value as a varint.
func AppendInt[T Integer](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value, then value.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendInt(buffer, len(value)), value...)
}

// Decoder consumes a buffer. After the first failure every read returns a zero value,
// so callers check for an error once, at the end.
type Decoder struct {
	remaining []byte
	failed    bool
}

// NewDecoder returns a decoder whose results alias buffer.
func NewDecoder(buffer []byte) *Decoder { return &Decoder{remaining: buffer} }

// ReadInt consumes a varint. A value that does not fit T fails the decoder.
func ReadInt[T Integer](d *Decoder) T {
	if len(d.remaining) > 0 && d.remaining[0] < 0x80 {
		value := T(d.remaining[0])
		d.remaining = d.remaining[1:]
		return value
	}
	value, size := decodeUvarint(d.remaining)
	if size <= 0 || uint64(T(value)) != value {
		d.Fail()
		return 0
	}
	d.remaining = d.remaining[size:]
	return T(value)
}

// decodeUvarint is binary.Uvarint without a loop for up to nine bytes, which every timestamp takes.
func decodeUvarint(encoded []byte) (value uint64, size int) {
	if len(encoded) < 9 || encoded[8] >= 0x80 && binary.LittleEndian.Uint64(encoded)&continuationBits == continuationBits {
		return binary.Uvarint(encoded)
	}
	word := binary.LittleEndian.Uint64(encoded)
	endBits := ^word & continuationBits
	word &= (endBits - 1) ^ endBits // This keeps the bytes through the last, or all if the ninth is the last.
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	word = word&0x000000000fffffff | word&0x0fffffff00000000>>4
	if endBits == 0 {
		word |= uint64(encoded[8]) << 56
	}
	return word, bits.TrailingZeros64(endBits)/8 + 1
}

// ReadBool consumes a boolean.
func (d *Decoder) ReadBool() bool {
	value := ReadInt[uint8](d)
	if value > 1 {
		d.Fail()
	}
	return value == 1
}

// ReadCount consumes the element count of a list. Each element takes at least one byte,
// so a count above the remaining length fails the decoder before anything is allocated.
func (d *Decoder) ReadCount() int {
	count := ReadInt[uint64](d)
	if count > uint64(len(d.remaining)) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes consumes a length-prefixed byte string. The result aliases the buffer.
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadCount()) }

// ReadString consumes a length-prefixed byte string and copies it.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }

// ReadFixed consumes size bytes. The result aliases the buffer.
func (d *Decoder) ReadFixed(size int) []byte {
	if size > len(d.remaining) {
		d.Fail()
		return nil
	}
	value := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return value
}

// SkipPrefix consumes prefix, and reports whether the input starts with it.
func (d *Decoder) SkipPrefix(prefix string) (hasPrefix bool) {
	d.remaining, hasPrefix = bytes.CutPrefix(d.remaining, []byte(prefix))
	return hasPrefix
}

// ReadRest consumes all remaining input. The result aliases the buffer.
func (d *Decoder) ReadRest() []byte { return d.ReadFixed(len(d.remaining)) }

// HasMore reports whether input remains.
func (d *Decoder) HasMore() bool { return len(d.remaining) > 0 }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.remaining, d.failed = nil, true }

// Err returns ErrMalformed if a read has failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if a read has failed or input remains.
func (d *Decoder) Finish() error {
	if d.HasMore() {
		d.Fail()
	}
	return d.Err()
}

// GetRemainingSize returns the number of bytes not yet consumed.
func (d *Decoder) GetRemainingSize() int { return len(d.remaining) }

// IsWorthReusing reports whether to keep an encoding buffer for the next use, given the length of the last.
// A large one is kept only while it is needed, so that one burst does not hold memory for good.
func IsWorthReusing(buffer []byte) bool {
	const smallBytes, maxBytes, minUsedFraction = 256 << 10, 4 << 20, 8
	return cap(buffer) <= smallBytes || cap(buffer) <= maxBytes && len(buffer) >= cap(buffer)/minUsedFraction
}
