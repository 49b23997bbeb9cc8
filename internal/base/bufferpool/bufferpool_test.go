package bufferpool

import (
	"testing"

	"pgregory.net/rapid"
)

func TestBufferHasTheRequestedCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 1<<rapid.IntRange(1, maxClass+1).Draw(t, "exponent")).Draw(t, "size")
		RecycleBuffer(make([]byte, size/2))
		buffer, rounded := TakeBuffer(size), TakeBuffer(RoundSize(size))
		if len(buffer) != 0 || cap(buffer) < size || cap(buffer) > 2*size {
			t.Fatalf("TakeBuffer(%d) has length %d and capacity %d", size, len(buffer), cap(buffer))
		}
		if cap(rounded) < RoundSize(size) || RoundSize(size) < size {
			t.Fatalf("the buffer for RoundSize(%d) = %d has capacity %d", size, RoundSize(size), cap(rounded))
		}
		RecycleBuffer(buffer[:size])
	})
}
