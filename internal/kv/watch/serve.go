package watch

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
)

// Serve passes the batches of a subscription to send, until it has released all its pieces, ctx ends, or either fails.
// Each batch is charged to the budget.Stream of ctx until send returns.
func (f *Feed) Serve(ctx context.Context, pieces []Piece, send func(*Batch) error) error {
	s := f.Subscribe(pieces)
	defer s.Close()
	f.startTicker()
	stream := budget.GetStream(ctx)
	memory := stream.NewReservation()
	defer memory.ReleaseBytes()
	for len(s.pieces) > 0 && ctx.Err() == nil {
		refusedBytes := 0
		batch, requestErr := s.pollIfAdmitted(func(batch *Batch) bool {
			if sizeBytes := EstimateBatchBytes(stream, batch.Changes); !memory.TryReserve(sizeBytes) {
				refusedBytes = sizeBytes
			}
			return refusedBytes == 0
		})
		var err error
		switch {
		case requestErr != nil:
			return requestErr
		case refusedBytes > 0:
			err = memory.WaitForBytes(ctx, refusedBytes)
		case batch != nil:
			err = send(batch)
			memory.ReleaseBytes()
		default:
			memory.ReleaseBytes()
			select {
			case <-s.wakeUp:
			case <-ctx.Done():
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// startTicker has Dispatch called for as long as there are subscriptions.
func (f *Feed) startTicker() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isTicking {
		return
	}
	f.isTicking = true
	go func() {
		for ticks, isTicking := time.Tick(DispatchInterval), true; isTicking; {
			<-ticks
			f.Dispatch()
			f.mutex.Lock()
			isTicking = len(f.subscriptions) > 0
			f.isTicking = isTicking
			f.mutex.Unlock()
		}
	}()
}
