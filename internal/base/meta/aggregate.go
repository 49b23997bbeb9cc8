package meta

import "strconv"

// Limits on an aggregate.
const (
	MaxGroupCount     = 100_000
	MaxSeparatorBytes = 64
)

// Grouping says how a Read with OutputGroups divides its rows.
type Grouping struct {
	// A row's group is the first SegmentCount segments of its key, which Separator divides, or the whole of a shorter key.
	SegmentCount int
	Separator    []byte
	// ReadsValues adds the sum, the minimum and the maximum of the values to each group's count.
	ReadsValues bool
}

// Validate checks the grouping against the limits.
func (g *Grouping) Validate() *Error {
	if g.SegmentCount < 0 || g.SegmentCount > MaxKeyBytes {
		return NewError(CodeInvalidArgument, "group_segments is %d, expected 0 to %d", g.SegmentCount, MaxKeyBytes)
	}
	if len(g.Separator) == 0 || len(g.Separator) > MaxSeparatorBytes {
		return NewError(CodeInvalidArgument, "separator has %d bytes, expected 1 to %d", len(g.Separator), MaxSeparatorBytes)
	}
	return nil
}

// maxIntegerBytes is the length of the lowest int64 in decimal. No number of maxPlainDigits overflows.
const maxIntegerBytes, maxPlainDigits = 20, 18

// ParseInteger reads a value as the decimal int64 that increments and aggregates expect.
func ParseInteger(value []byte) (number int64, isValid bool) {
	// An aggregate parses every row, and this loop halves its time outside storage (journal/aggregate.md).
	isPlain := len(value) > 0 && len(value) <= maxPlainDigits
	for i := 0; i < len(value) && isPlain; i++ {
		digit := value[i] - '0'
		number, isPlain = 10*number+int64(digit), digit <= 9
	}
	if isPlain {
		return number, true
	}
	if len(value) > maxIntegerBytes {
		return 0, false
	}
	number, err := strconv.ParseInt(string(value), 10, 64)
	return number, err == nil
}
