package raftlog

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/aio"
)

// aioQueue is a writeQueue on Linux AIO, which containers allow.
type aioQueue struct {
	context         aio.Context
	eventDescriptor int
	request         aio.Request
}

func openAIOQueue(eventDescriptor int) (writeQueue, error) {
	context, err := aio.NewContext(1)
	if err != nil {
		return nil, err
	}
	return &aioQueue{context: context, eventDescriptor: eventDescriptor}, nil
}

func (q *aioQueue) submitWrite(descriptor int, pages []byte, offset int64) error {
	q.request = aio.NewRequest(aio.OperationWrite, descriptor, pages, offset)
	q.request.SignalCompletion(q.eventDescriptor)
	_, err := q.context.Submit([]*aio.Request{&q.request})
	return err
}

func (q *aioQueue) takeResult() (result int64, isComplete bool) {
	var events [1]aio.Event
	eventCount, err := q.context.TakeEvents(events[:])
	if errno, isFailed := errors.AsType[unix.Errno](err); isFailed {
		return -int64(errno), true
	}
	return events[0].Result, eventCount != 0
}

// closeQueue does not wait, because the next segment's writes are due.
func (q *aioQueue) closeQueue() { go q.context.Destroy() }
