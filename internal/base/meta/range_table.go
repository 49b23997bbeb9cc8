package meta

// rangeBlockSize is the number of consecutive range IDs that share one allocation.
const rangeBlockSize = 64

// RangeTable holds a value for every range ID, initially the zero value. Range IDs are allocated in runs,
// so a table takes little more than its values, and a fraction of what a map takes. Its zero value is ready for use.
type RangeTable[T any] struct {
	blocks map[RangeID]*[rangeBlockSize]T
}

// GetValue returns the value of rangeID.
func (t *RangeTable[T]) GetValue(rangeID RangeID) (value T) {
	if block := t.blocks[rangeID/rangeBlockSize]; block != nil {
		return block[rangeID%rangeBlockSize]
	}
	return value
}

// SetValue replaces the value of rangeID.
func (t *RangeTable[T]) SetValue(rangeID RangeID, value T) {
	block := t.blocks[rangeID/rangeBlockSize]
	if block == nil {
		if t.blocks == nil {
			t.blocks = make(map[RangeID]*[rangeBlockSize]T)
		}
		block = new([rangeBlockSize]T)
		t.blocks[rangeID/rangeBlockSize] = block
	}
	block[rangeID%rangeBlockSize] = value
}
