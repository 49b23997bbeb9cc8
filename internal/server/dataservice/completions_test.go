package dataservice

import (
	"bytes"
	"io"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestAnsweredWritesLeaveTheShareToTheirSuccessors(t *testing.T) {
	const writeCount, valueBytes = 20, 8 << 10
	store := &manualStore{pending: make(chan func(hlc.Timestamp, *meta.Error), writeCount)}
	service := newTestService(store, 3<<20)
	c := connectClient(t, service.Connect())
	c.sendFrames(bytes.Repeat(encodePut("k", valueBytes), writeCount))
	replyBytes := len(dataprotocol.AppendTimestampReply(nil, dataprotocol.KindCommitted, 2, 3))
	readBytes := func(byteCount int) {
		_, err := io.ReadFull(c.stream, make([]byte, byteCount))
		testkit.RequireNoError(t, err)
	}
	// The stream has no buffer, so the rest of the first reply blocks the service while the others form one batch.
	(<-store.pending)(3, nil)
	readBytes(1)
	for range writeCount - 1 {
		(<-store.pending)(3, nil)
	}
	readBytes((writeCount-1)*replyBytes - 1)
	if usedBytes := service.memory.GetUsedBytes(); usedBytes == 0 || usedBytes > 3*valueBytes {
		t.Errorf("with one reply unread, %d bytes are charged, expected 1 to %d", usedBytes, 3*valueBytes)
	}
}
