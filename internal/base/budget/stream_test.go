package budget

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamPoolDisconnectsOnlyAStalledConsumerWhileAnotherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = 1 << 20
		pool, disconnected := NewStreamPool(limitBytes), make(chan struct{})
		var progress atomic.Int64
		var hasMemory atomic.Bool
		slow := pool.NewStream(Consumer{GetProgress: progress.Load, Disconnect: func() { close(disconnected) }})
		held, waiting := slow.NewReservation(), pool.NewStream(Consumer{}).NewReservation()
		if !held.TryReserve(2*limitBytes) || waiting.TryReserve(maxUnreservedStreamBytes+1) || !waiting.TryReserve(maxUnreservedStreamBytes) {
			t.Fatal("expected the first message to take the whole pool, and only a small one to pass beside it")
		}
		go func() {
			defer held.ReleaseBytes()
			_ = slow.RunSend(func() error {
				<-disconnected
				return nil
			})
		}()
		time.Sleep(time.Minute)
		go func() { hasMemory.Store(waiting.WaitForBytes(t.Context(), limitBytes) == nil) }()
		for range 60 {
			time.Sleep(time.Second)
			progress.Add(1)
		}
		if hasMemory.Load() {
			t.Error("a consumer was disconnected without a waiter, or despite its progress")
		}
		if time.Sleep((stalledSweepCount + 2) * streamSweepInterval); !hasMemory.Load() {
			t.Error("the waiter has no memory after the holder has stalled")
		}
		if waiting.ReleaseBytes(); len(pool.users) != 0 {
			t.Errorf("the pool has %d users, expected none", len(pool.users))
		}
		time.Sleep(streamSweepInterval)
	})
}
