package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestWriteBufferGrowsOnlyDuringAFastLoad(t *testing.T) {
	const bufferBytes, extensionBytes, valueBytes = 1 << 18, 1 << 19, 1000
	const fastInterval, slowInterval = time.Millisecond, time.Second
	for _, canFlushToBase := range []bool{false, true} {
		s, err := Open(memengine.New(), Config{
			BufferBytes: bufferBytes, LoadExtensionBytes: extensionBytes, MaxSortedRunCount: 32, CanFlushToBase: func() bool { return canFlushToBase },
		})
		testkit.RequireNoError(t, err)
		var now hlc.Timestamp
		nextIndex := 0
		// requireFlushSize fills and flushes the write buffer.
		requireFlushSize := func(step string, writeInterval time.Duration, expectedBytes int64) {
			t.Helper()
			for ; !s.NeedsFlush(); nextIndex++ {
				now = now.Add(writeInterval)
				s.AddVersion(fmt.Appendf(nil, "%06d", nextIndex), Version{Timestamp: now, Value: make([]byte, valueBytes)})
			}
			if actualBytes := s.GetStats().BufferBytes; actualBytes < expectedBytes || actualBytes > expectedBytes+2*valueBytes {
				t.Fatalf("CanFlushToBase %t, %s: the flush has %d bytes, expected %d", canFlushToBase, step, actualBytes, expectedBytes)
			}
			testkit.RequireNoError(t, s.FlushNow())
		}
		requireFlushSize("first flush", slowInterval, bufferBytes)
		requireFlushSize("after slow appends", fastInterval, bufferBytes)
		requireFlushSize("after a fast load", fastInterval, bufferBytes+extensionBytes)
		s.LimitBuffers(bufferBytes / 2)
		requireFlushSize("under a lowered limit", fastInterval, bufferBytes/2)
		s.LimitBuffers(bufferBytes)
		requireFlushSize("under the restored limit", slowInterval, bufferBytes+extensionBytes)
		requireFlushSize("after the load has slowed down", fastInterval, bufferBytes)
		nextIndex = 0
		requireFlushSize("after the load has resumed", fastInterval, bufferBytes+extensionBytes)
		requireFlushSize("after fast overwrites", fastInterval, bufferBytes)
	}
}
