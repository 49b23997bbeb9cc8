// Package prefetch asks the processor to load memory into its cache, without waiting for it.
//
// A node's replicas are far larger than the cache. A miss that depends on the previous one costs about
// 600 ns, and one that overlaps with others about 25 (journal/store.md). So hot paths take their work
// in groups, and request one level of pointers for the whole group before they follow any.
//
// A prefetch never faults, so nil pointers and addresses beyond an object are harmless.
package prefetch

import "unsafe"

// GroupSize is the number of independent items that saturates the processor's outstanding loads.
const GroupSize = 32

const (
	lineBytes = 64
	// maxSliceBytes is where the processor's own sequential prefetching takes over.
	maxSliceBytes = 6 * lineBytes
)

// LoadObject prefetches *object.
func LoadObject[T any](object *T) {
	if object != nil {
		loadRange(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object))
	}
}

// LoadSlice prefetches the first bytes of slice.
func LoadSlice(slice []byte) { LoadWholeSlice(slice[:min(len(slice), maxSliceBytes)]) }

// LoadSpare prefetches what the next appends to buffer will write. The processor's own prefetching stops at each page,
// and does not follow several buffers that are appended to in turn.
func LoadSpare(buffer []byte) { LoadSlice(buffer[len(buffer):cap(buffer)]) }

// LoadWholeSlice prefetches all of a slice that will be accessed out of order.
func LoadWholeSlice[T any](slice []T) {
	if len(slice) > 0 {
		loadRange(uintptr(unsafe.Pointer(&slice[0])), uintptr(len(slice))*unsafe.Sizeof(slice[0]))
	}
}
