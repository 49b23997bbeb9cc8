package bufferpool

import (
	"bytes"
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

func TestGrownBufferKeepsItsContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var buffer, expected []byte
		for index, addedBytes := range rapid.SliceOf(rapid.IntRange(0, 5000)).Draw(t, "sizes") {
			if buffer = GrowBuffer(buffer, addedBytes); cap(buffer)-len(buffer) < addedBytes || !bytes.Equal(buffer, expected) {
				t.Fatalf("after growing by %d, the buffer has capacity %d and %d of %d bytes", addedBytes, cap(buffer), len(buffer), len(expected))
			}
			added := bytes.Repeat([]byte{byte(index)}, addedBytes)
			buffer, expected = append(buffer, added...), append(expected, added...)
		}
	})
}
