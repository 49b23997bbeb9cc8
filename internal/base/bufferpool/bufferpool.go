// Package bufferpool recycles the byte slices of messages and replies, by size class. It is safe for concurrent use.
//
// A recycled buffer needs no zeroing and no garbage collection, and is often still in the processor's cache.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	// Class k holds buffers of 2^k bytes and some slack, so that a value of that size fits with its key.
	minClass, maxClass = 10, 23
	maxSlackBytes      = 8 << 10
)

var (
	smallPools [minLargeClass]sync.Pool
	largePools [maxClass + 1]largePool
)

// pool holds the *[]byte of one class.
type pool interface {
	Get() any
	Put(buffer any)
}

func getPool(class int) pool {
	if class < minLargeClass {
		return &smallPools[class]
	}
	return &largePools[class]
}

func getCapacity(class int) int { return 1<<class + min(1<<class/2, maxSlackBytes) }

// getClass returns the lowest class that holds size bytes, which may be above maxClass.
func getClass(size int) int {
	class := max(bits.Len(uint(size))-1, minClass)
	if size > getCapacity(class) {
		class++
	}
	return class
}

// RoundSize returns the capacity for a buffer that has reached size, and may grow.
func RoundSize(size int) int {
	if class := getClass(size); class <= maxClass {
		return getCapacity(class)
	}
	return size + size/4
}

// GetTakenCapacity returns the capacity of the result of TakeBuffer(size).
func GetTakenCapacity(size int) int {
	if class := getClass(size); size >= 1<<minClass && class <= maxClass {
		return getCapacity(class)
	}
	return size
}

// TakeBuffer returns an empty buffer, with arbitrary content, of at least the given capacity.
// That is exact if it is a result of RoundSize, or too small or too large to be pooled.
func TakeBuffer(capacity int) []byte {
	class := getClass(capacity)
	if capacity < 1<<minClass || class > maxClass {
		return make([]byte, 0, capacity)
	}
	if pooled, isPooled := getPool(class).Get().(*[]byte); isPooled {
		return (*pooled)[:0]
	}
	return make([]byte, 0, getCapacity(class))
}

// GrowBuffer returns buffer if it has capacity for addedBytes more. Otherwise it recycles buffer, and returns a copy that has.
func GrowBuffer(buffer []byte, addedBytes int) []byte {
	if cap(buffer)-len(buffer) >= addedBytes {
		return buffer
	}
	grown := append(TakeBuffer(RoundSize(len(buffer)+addedBytes)), buffer...)
	RecycleBuffer(buffer)
	return grown
}

// RecycleBuffer must follow the last use of buffer. It ignores one whose capacity is not that of a class.
func RecycleBuffer(buffer []byte) {
	if class := getClass(cap(buffer)); class <= maxClass && cap(buffer) == getCapacity(class) {
		PoisonBuffer(buffer[:cap(buffer)])
		pooled := buffer
		getPool(class).Put(&pooled)
	}
}
