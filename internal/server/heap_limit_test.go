package server

import (
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestHeapLimitStaysAboveLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(math.MaxInt64)
	defer limitHeap(32<<20, slog.New(slog.DiscardHandler))()
	live := make([]byte, 128<<20)
	for deadline := time.Now().Add(testTimeout); debug.SetMemoryLimit(-1) < int64(len(live))*3/2; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("the limit is %d bytes with %d live bytes", debug.SetMemoryLimit(-1), len(live))
		}
	}
	runtime.KeepAlive(live)
}
