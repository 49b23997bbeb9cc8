package budget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestChangesDoNotWaitBehindSnapshotPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const halfBytes = 1 << 20
		stream := NewStreamPool(2 * halfBytes).NewStream(Consumer{})
		page, batch := stream.NewSnapshotReservation(), stream.NewReservation()
		if !page.TryReserve(halfBytes/2) || !page.TryReserve(halfBytes) {
			t.Fatal("expected a page to get half of the pool")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() { _ = stream.NewSnapshotReservation().WaitForBytes(ctx, halfBytes) }()
		synctest.Wait()
		if err := batch.WaitForBytes(ctx, halfBytes); err != nil {
			t.Fatalf("a batch has waited behind a page: %v", err)
		}
		<-ctx.Done()
		synctest.Wait()
		page.ReleaseBytes()
		ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if !batch.TryReserve(2*halfBytes) || page.TryReserve(halfBytes) || page.WaitForBytes(ctx, halfBytes) == nil {
			t.Error("expected a batch to get the whole pool, and no page beside it")
		}
		if batch.ReleaseBytes(); !page.TryReserve(2 * halfBytes) {
			t.Error("a refused or canceled page has leaked memory")
		}
	})
}

func TestRefusedPagesDisconnectAStalledConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const halfBytes = 1 << 20
		pool, disconnected := NewStreamPool(2*halfBytes), make(chan struct{})
		stalled := pool.NewStream(Consumer{GetProgress: new(atomic.Int64).Load, Disconnect: func() { close(disconnected) }})
		held := stalled.NewSnapshotReservation()
		held.TryReserve(halfBytes)
		go func() {
			defer held.ReleaseBytes()
			_ = stalled.RunSend(func() error {
				<-disconnected
				return nil
			})
		}()
		page := pool.NewStream(Consumer{}).NewSnapshotReservation()
		for start := time.Now(); !page.TryReserve(halfBytes); time.Sleep(streamSweepInterval / 3) {
			if time.Since(start) > (stalledSweepCount+2)*streamSweepInterval {
				t.Fatal("the stalled consumer still holds its page")
			}
		}
	})
}

func TestFastConsumerDoesNotWaitBehindSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchBytes, slowCount, slowSendDuration = 1 << 20, 32, 10 * time.Second
		pool := NewStreamPool(8 * batchBytes)
		ctx, cancel := context.WithCancel(t.Context())
		var sentCounts [slowCount]atomic.Int64
		for index := range slowCount {
			go func() {
				batch := pool.NewStream(Consumer{}).NewReservation()
				for ; batch.TryReserve(batchBytes) || batch.WaitForBytes(ctx, batchBytes) == nil; batch.ReleaseBytes() {
					if time.Sleep(slowSendDuration); ctx.Err() != nil {
						return
					}
					sentCounts[index].Add(1)
				}
			}()
		}
		time.Sleep(slowCount * slowSendDuration)
		fast, startedAt := pool.NewStream(Consumer{}).NewReservation(), time.Now()
		for range 10 {
			if err := fast.WaitForBytes(ctx, batchBytes); err != nil {
				t.Fatal(err)
			}
		}
		if duration := time.Since(startedAt); duration > 0 {
			t.Errorf("10 batches of a fast consumer have waited for %v", duration)
		}
		for index := range sentCounts {
			if sentCount := sentCounts[index].Load(); sentCount < 2 {
				t.Errorf("slow consumer %d has got %d batches, expected at least 2", index, sentCount)
			}
		}
		cancel()
		time.Sleep(2 * slowSendDuration)
	})
}
