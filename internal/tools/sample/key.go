// Package sample defines the synthetic shipments that the demo loads and the benchmark reads and
// writes: numbered keys, self-verifying values, and a parallel loader.
package sample

import (
	"bytes"
	"fmt"
	"math"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// KeyIndex numbers the keys of a KeyShape from zero, in key order.
type KeyIndex uint32

// MaxKeyCount bounds the number of keys. The indexes from MaxKeyCount upward are gap keys.
const MaxKeyCount = 1 << 31

// gapSuffix sorts a gap key directly after the key that it is derived from.
const gapSuffix = "~gap"

// GetGapKey returns a key that sorts between i and i+1 and is never written.
func (i KeyIndex) GetGapKey() KeyIndex { return i | MaxKeyCount }

// IsGapKey reports whether i is a result of GetGapKey.
func (i KeyIndex) IsGapKey() bool { return i >= MaxKeyCount }

// KeyShape maps indexes to keys: Prefix, the index in DigitCount decimal digits,
// then SuffixBytes pseudo-random characters that depend only on the index.
type KeyShape struct {
	Prefix      string `json:"prefix"       yaml:"prefix"`
	DigitCount  int    `json:"digits"       yaml:"digits"`
	SuffixBytes int    `json:"suffix_bytes" yaml:"suffix_bytes"`
}

// Shipments is the shape of the sample keys, shipment/%010d.
var Shipments = KeyShape{Prefix: "shipment/", DigitCount: 10}

// Validate returns an error unless the shape can represent keyCount keys.
func (s KeyShape) Validate(keyCount int) error {
	keyBytes := len(s.Prefix) + s.DigitCount + s.SuffixBytes + len(gapSuffix)
	switch {
	case s.DigitCount < 1 || s.DigitCount > 18:
		return fmt.Errorf("digits is %d, expected 1 to 18", s.DigitCount)
	case s.SuffixBytes < 0 || keyBytes > meta.MaxKeyBytes:
		return fmt.Errorf("suffix_bytes is %d, expected at least 0 and keys of at most %d bytes", s.SuffixBytes, meta.MaxKeyBytes)
	case keyCount < 0 || keyCount > s.GetCapacity():
		return fmt.Errorf("key count is %d, expected 0 to %d with %d digits", keyCount, s.GetCapacity(), s.DigitCount)
	}
	return nil
}

// GetCapacity returns the highest key count, which is also the highest index that can end a span.
func (s KeyShape) GetCapacity() int { return int(min(math.Pow10(s.DigitCount), MaxKeyCount)) - 1 }

// AppendKey appends the key with the given index to buffer.
func (s KeyShape) AppendKey(buffer []byte, index KeyIndex) []byte {
	number := uint64(index % MaxKeyCount)
	buffer = append(append(buffer, s.Prefix...), make([]byte, s.DigitCount)...)
	digits := buffer[len(buffer)-s.DigitCount:]
	for i, remainder := len(digits)-1, number; i >= 0; i, remainder = i-1, remainder/10 {
		digits[i] = '0' + byte(remainder%10)
	}
	if s.SuffixBytes > 0 {
		random := splitMix(number)
		buffer = random.appendText(buffer, s.SuffixBytes)
	}
	if index.IsGapKey() {
		buffer = append(buffer, gapSuffix...)
	}
	return buffer
}

// ParseKey is the inverse of AppendKey for keys other than gap keys.
func (s KeyShape) ParseKey(key []byte) (KeyIndex, bool) {
	if len(key) != len(s.Prefix)+s.DigitCount+s.SuffixBytes || string(key[:len(s.Prefix)]) != s.Prefix {
		return 0, false
	}
	var number uint64
	for _, digit := range key[len(s.Prefix):][:s.DigitCount] {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		number = number*10 + uint64(digit-'0')
	}
	if number >= MaxKeyCount || s.SuffixBytes > 0 && !bytes.Equal(key, s.AppendKey(nil, KeyIndex(number))) {
		return 0, false
	}
	return KeyIndex(number), true
}

// ListSplitKeys returns the ascending keys that spread keyCount keys evenly over rangeCount ranges.
// With fewer keys than ranges, each key gets one range and the remaining ranges are empty.
func (s KeyShape) ListSplitKeys(keyCount, rangeCount int) [][]byte {
	var splitKeys [][]byte
	for i := 1; i < rangeCount; i++ {
		splitKeys = append(splitKeys, s.AppendKey(nil, KeyIndex(i*max(keyCount, rangeCount)/rangeCount)))
	}
	return splitKeys
}
