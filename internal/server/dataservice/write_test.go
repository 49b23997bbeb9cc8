package dataservice

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestWritesOfOneReadAreAnsweredAndReleasedOneByOne(t *testing.T) {
	const writeCount, stuckIndex = 3 * maxGroupedWrites, 5
	store := &manualStore{pending: make(chan func(hlc.Timestamp, *meta.Error), writeCount)}
	service := newTestService(store, 0)
	c := connectClient(t, dialTCP(t, service, authorizeWriter))
	var frames []byte
	for index := range writeCount {
		request := dataprotocol.WriteRequest{RangeID: 1, Write: meta.Write{Key: []byte("k"), IsIncrement: index%7 == 1}}
		if index%70 == 0 {
			request.Value = bytes.Repeat([]byte("v"), maxGroupedBodyBytes)
		}
		frames = request.AppendTo(frames, dataprotocol.CallID(1<<32-1-index))
	}
	c.sendFrames(frames)
	finishWrite := func(index int, done func(hlc.Timestamp, *meta.Error)) {
		done(1, nil)
		expectedKind := map[bool]dataprotocol.Kind{false: dataprotocol.KindCommitted, true: dataprotocol.KindIncremented}[index%7 == 1]
		if callID := c.expectFrame(expectedKind).CallID; callID != dataprotocol.CallID(1<<32-1-index) {
			t.Fatalf("the reply to write %d has the call ID %d", index, callID)
		}
	}
	var finishStuck func(hlc.Timestamp, *meta.Error)
	for index := range writeCount {
		if done := <-store.pending; index == stuckIndex {
			finishStuck = done
		} else {
			finishWrite(index, done)
		}
	}
	testkit.WaitUntil(t, testTimeout, "only one write is charged", func() bool {
		return service.memory.GetUsedBytes()/requestOverheadBytes == 1
	})
	finishWrite(stuckIndex, finishStuck)
	testkit.WaitUntil(t, testTimeout, "no write is charged", func() bool { return service.memory.GetUsedBytes() == 0 })
}
