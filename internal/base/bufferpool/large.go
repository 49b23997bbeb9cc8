package bufferpool

import (
	"slices"
	"sync"
	"weak"
)

// minLargeClass is the lowest class that has a largePool.
const minLargeClass = 18

// largePool takes the place of a sync.Pool, which keeps a buffer for each processor that no other can take, and counts as live heap:
// up to 128 MiB for one class, with 32 processors and pages of 3 MB. A collection frees all the buffers of a largePool.
type largePool struct {
	mutex   sync.Mutex
	buffers []weak.Pointer[[]byte]
}

func (p *largePool) Get() any {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, pointer := range slices.Backward(p.buffers) {
		buffer := pointer.Value()
		if p.buffers = p.buffers[:index]; buffer != nil {
			return buffer
		}
	}
	return nil
}

func (p *largePool) Put(buffer any) {
	pointer := weak.Make(buffer.(*[]byte))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.buffers = append(p.buffers, pointer)
}
