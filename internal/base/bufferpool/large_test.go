package bufferpool

import (
	"runtime"
	"testing"
)

func TestLargePoolKeepsBuffersOnlyUntilACollection(t *testing.T) {
	var large largePool
	buffer := new(make([]byte, 1<<minLargeClass))
	if large.Put(buffer); large.Get() != buffer || large.Get() != nil {
		t.Error("the pool has not returned its buffer exactly once")
	}
	large.Put(new(make([]byte, 1<<minLargeClass)))
	if runtime.GC(); large.Get() != nil {
		t.Error("the pool has kept a buffer through a collection")
	}
}
