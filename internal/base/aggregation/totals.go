// Package aggregation computes the count, sum, minimum and maximum of rows, by the first segments of their keys.
//
// A replica turns the rows of a scan into subtotals with ReadGroups, and sends each as a row whose key is that of its group.
// The client adds the subtotals of all ranges in a Table. See journal/aggregate.md.
package aggregation

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Totals describes some rows of one group. The zero value describes none.
type Totals struct {
	Count, Min, Max int64
	// The sum has 128 bits, which no number of rows overflows. So the order of the additions cannot cause an error.
	sumHigh int64
	sumLow  uint64
}

// newTotals returns the totals of one row.
func newTotals(value int64) Totals {
	return Totals{Count: 1, Min: value, Max: value, sumHigh: value >> 63, sumLow: uint64(value)}
}

// addTotals requires that other describes at least one row.
func (t *Totals) addTotals(other Totals) {
	if t.Count == 0 {
		t.Min, t.Max = other.Min, other.Max
	}
	var carry uint64
	t.sumLow, carry = bits.Add64(t.sumLow, other.sumLow, 0)
	t.sumHigh += other.sumHigh + int64(carry)
	t.Count, t.Min, t.Max = t.Count+other.Count, min(t.Min, other.Min), max(t.Max, other.Max)
}

// GetSum returns false if the sum is outside int64.
func (t *Totals) GetSum() (sum int64, isValid bool) {
	return int64(t.sumLow), t.sumHigh == int64(t.sumLow)>>63
}

// appendTo omits all but the count if the other totals are zero, as they are without values.
// The high word is encoded as its difference from the sign of the low one, which is zero for a sum within int64.
func (t *Totals) appendTo(buffer []byte) []byte {
	if buffer = binary.AppendVarint(buffer, t.Count); t.Min == 0 && t.Max == 0 {
		return buffer
	}
	for _, field := range [...]int64{t.Min, t.Max, int64(t.sumLow), t.sumHigh - int64(t.sumLow)>>63} {
		buffer = binary.AppendVarint(buffer, field)
	}
	return buffer
}

func decodeTotals(encoded []byte) (Totals, error) {
	var fields [5]int64
	fieldCount := 0
	for ; len(encoded) > 0; fieldCount++ {
		field, size := binary.Varint(encoded)
		if size <= 0 || fieldCount == len(fields) {
			return Totals{}, wire.ErrMalformed
		}
		fields[fieldCount], encoded = field, encoded[size:]
	}
	if fields[0] <= 0 || fieldCount != 1 && fieldCount != len(fields) {
		return Totals{}, wire.ErrMalformed
	}
	return Totals{Count: fields[0], Min: fields[1], Max: fields[2], sumLow: uint64(fields[3]), sumHigh: fields[4] + fields[3]>>63}, nil
}
