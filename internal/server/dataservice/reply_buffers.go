package dataservice

import (
	"math/bits"
	"sync"
)

const (
	// bufferSlackBytes is added to each power of two, so that a value of that size fits with its key.
	bufferSlackBytes = 8 << 10
	// maxBufferClass is the exponent of the largest pooled buffer.
	maxBufferClass = 23
)

// replyBuffers holds *[]byte by size class, because growing a large reply by append cost more than reading its rows.
var replyBuffers [maxBufferClass + 1]sync.Pool

func getBufferClass(size int) int {
	return bits.Len(uint(max(size-bufferSlackBytes, bufferSlackBytes) - 1))
}

// roundBufferSize returns the capacity of the buffer for a reply that has reached size.
func roundBufferSize(size int) int {
	if class := getBufferClass(size); class <= maxBufferClass {
		return 1<<class + bufferSlackBytes
	}
	return size + size/4
}

// takeBuffer returns an empty buffer. capacity is a result of roundBufferSize, or above the pooled sizes.
func takeBuffer(capacity int) []byte {
	if class := getBufferClass(capacity); class <= maxBufferClass {
		if pooled, isPooled := replyBuffers[class].Get().(*[]byte); isPooled {
			return (*pooled)[:0]
		}
	}
	return make([]byte, 0, capacity)
}

func recycleBuffer(buffer []byte) {
	if capacity := cap(buffer); capacity == roundBufferSize(capacity) {
		replyBuffers[getBufferClass(capacity)].Put(&buffer)
	}
}
