package dataservice

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// deferredGet is a call of an InlineGetter that the cache cannot answer. It takes the steps of a deferredRead,
// where the way through grpc-go takes three goroutines and two timers.
type deferredGet struct {
	getter InlineGetter
	read   meta.Read
	blocks blockio.Set
	finish func(response []byte)
}

// tryAnswer makes an attempt that does not wait, with the results of InlineGetter.readResponse.
func (d *deferredGet) tryAnswer(reply []byte, store reader) (extended []byte, isMiss bool) {
	if extended, isMiss = d.getter.readResponse(reply, &d.read, store, true); !isMiss {
		d.blocks.Release()
	}
	return extended, isMiss
}

// startGet is an inlinegrpc.DeferFunc. It follows an attempt that has missed.
func (d *deferredGet) startGet(finish func(response []byte)) bool {
	service := d.getter.service
	if !service.deferredGetTokens.TryAcquire(1) {
		return false
	}
	for i, key := range d.read.Keys {
		d.read.Keys[i] = bytes.Clone(key)
	}
	if d.finish = finish; d.read.Blocks == nil && service.diskQueue.HasCapacity() {
		d.read.Blocks = &d.blocks
		d.FinishLoad()
	} else if !d.tryLoad() {
		service.missWorkers.startTask(d.waitForAnswer)
	}
	return true
}

func (d *deferredGet) tryLoad() bool {
	queue := &d.getter.service.diskQueue
	defer queue.Submit()
	return queue.Add(&d.blocks, d, true)
}

// FinishLoad implements blockio.Waiter.
func (d *deferredGet) FinishLoad() { d.getter.service.missWorkers.startTask(d.repeatAttempt) }

func (d *deferredGet) repeatAttempt() {
	if response, isMiss := d.tryAnswer(nil, &d.getter.service.backgroundReader); !isMiss {
		d.finishGet(response)
	} else if !d.tryLoad() {
		d.waitForAnswer()
	}
}

func (d *deferredGet) waitForAnswer() {
	d.blocks.AllowWaiting()
	response, _ := d.getter.readResponse(nil, &d.read, &d.getter.service.backgroundReader, false)
	d.blocks.Release()
	d.finishGet(response)
}

func (d *deferredGet) finishGet(response []byte) {
	defer d.getter.service.deferredGetTokens.Release(1)
	d.finish(response)
}
