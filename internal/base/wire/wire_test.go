package wire

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestDecodeUvarintAgreesWithTheStandardLibrary(t *testing.T) {
	const maxLength = binary.MaxVarintLen64 + 1
	for continuations := range 1 << maxLength {
		encoded := make([]byte, maxLength)
		for i := range encoded {
			encoded[i] = byte(continuations>>i&1<<7 | rand.IntN(0x80))
		}
		for length := range maxLength + 1 {
			expected, expectedSize := binary.Uvarint(encoded[:length])
			if value, size := decodeUvarint(encoded[:length]); value != expected || size != expectedSize {
				t.Fatalf("%x has the value %d in %d bytes, expected %d in %d", encoded[:length], value, size, expected, expectedSize)
			}
		}
	}
}
