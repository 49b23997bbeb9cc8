package dataservice

import (
	"context"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
)

// canceledIDsField is PipelineRequest.canceled_ids.
const canceledIDsField = inlinegrpc.CancellationField

// cancelableWrites holds the running writes of a stream. The zero value is empty. It is safe for concurrent use.
type cancelableWrites struct {
	mutex sync.Mutex
	// byID has no canceled entry, so a later write can use the ID again.
	byID map[uint64]*writeCancellation
}

// writeCancellation is shared by the running writes with one ID.
type writeCancellation struct {
	ctx        context.Context //nolint:containedctx // It ends with the last of the writes.
	cancel     context.CancelFunc
	writeCount int
}

// addWrite takes the stream's context. removeWrite must follow.
func (w *cancelableWrites) addWrite(ctx context.Context, id uint64) *writeCancellation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byID == nil {
		w.byID = map[uint64]*writeCancellation{}
	}
	entry := w.byID[id]
	if entry == nil {
		entry = &writeCancellation{}
		entry.ctx, entry.cancel = context.WithCancel(ctx)
		w.byID[id] = entry
	}
	entry.writeCount++
	return entry
}

func (w *cancelableWrites) removeWrite(id uint64, entry *writeCancellation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if entry.writeCount--; entry.writeCount == 0 && w.byID[id] == entry {
		w.cancelLocked(id)
	}
}

// cancelWrites applies the canceled_ids of a valid PipelineRequest, whether they are packed or not.
func (w *cancelableWrites) cancelWrites(encodedRequest []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = visitFields(encodedRequest, func(number protowire.Number, ids []byte) {
		for number == canceledIDsField {
			id, size := protowire.ConsumeVarint(ids)
			if size < 0 {
				return
			}
			w.cancelLocked(id)
			ids = ids[size:]
		}
	})
}

func (w *cancelableWrites) cancelLocked(id uint64) {
	if entry := w.byID[id]; entry != nil {
		entry.cancel()
		delete(w.byID, id)
	}
}
