package budget

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const speedTestBatchBytes = 1 << 20

// sendBatch holds a batch for the result of getHoldDuration, unless ctx ends while it waits for memory.
func sendBatch(ctx context.Context, batch *StreamReservation, getHoldDuration func() time.Duration) {
	if batch.TryReserve(speedTestBatchBytes) || batch.WaitForBytes(ctx, speedTestBatchBytes) == nil {
		time.Sleep(getHoldDuration())
		batch.ReleaseBytes()
	}
}

// measureBatches returns the duration of batchCount batches, each of which is held for holdDuration.
func measureBatches(ctx context.Context, batch *StreamReservation, batchCount int, holdDuration time.Duration) time.Duration {
	startedAt := time.Now()
	for range batchCount {
		sendBatch(ctx, batch, func() time.Duration { return holdDuration })
	}
	return time.Since(startedAt)
}

func TestSocketBuffersMakeNoSlowConsumerFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount, bufferedBatchCount, readDuration = 50, 4, 5 * time.Second
		pool := NewStreamPool(8 * speedTestBatchBytes)
		ctx, cancel := context.WithCancel(t.Context())
		var consumers sync.WaitGroup
		defer consumers.Wait()
		defer cancel()
		for range slowCount {
			consumers.Go(func() {
				var drainedAt time.Time
				writeToSocket := func() time.Duration {
					backlogDuration := max(time.Until(drainedAt), 0) + readDuration
					drainedAt = time.Now().Add(backlogDuration)
					return max(backlogDuration-bufferedBatchCount*readDuration, time.Millisecond)
				}
				for batch := pool.NewStream(Consumer{}).NewReservation(); ctx.Err() == nil; {
					sendBatch(ctx, batch, writeToSocket)
				}
			})
		}
		const roundDuration = slowCount * readDuration
		time.Sleep(10 * roundDuration)
		batch := pool.NewStream(Consumer{}).NewReservation()
		requireNoWait := func(description string) {
			var waitDuration time.Duration
			for range 1000 {
				waitDuration += measureBatches(ctx, batch, 1, 0)
				time.Sleep(400 * time.Millisecond)
			}
			if waitDuration > 0 {
				t.Fatalf("1000 batches of %s have waited for %v", description, waitDuration)
			}
		}
		requireNoWait("a fast consumer")
		measureBatches(ctx, batch, 1, readDuration)
		if duration := measureBatches(ctx, batch, 1, 0); duration > roundDuration {
			t.Errorf("the batch after a slow one has waited for %v, expected at most %v", duration, roundDuration)
		}
		requireNoWait("a consumer that was slow once")
	})
}

func TestWindowOfAProbeTakesNoMemoryOfFastStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := NewStreamPool(4 * speedTestBatchBytes).NewStream(Consumer{})
		for _, step := range []struct {
			state        string
			holdDuration time.Duration
			isReserved   bool
		}{{"fast", 0, true}, {"slow", slowHoldDuration, false}, {"probing", 0, false}} {
			measureBatches(t.Context(), stream.NewReservation(), 1, step.holdDuration)
			page, window := stream.NewSnapshotReservation(), stream.NewWindowReservation()
			page.TryReserve(speedTestBatchBytes)
			if isReserved := window.TryReserve(2 * speedTestBatchBytes); isReserved != step.isReserved {
				t.Errorf("TryReserve of the window of a %s stream has returned %v, expected %v", step.state, isReserved, step.isReserved)
			}
			page.ReleaseBytes()
			window.ReleaseBytes()
		}
	})
}

func TestProbeReleasesTheMemoryOfSnapshots(t *testing.T) {
	const holdDuration = slowHoldDuration * 9 / 10
	for name, finishProbe := range map[string]func(context.Context, *StreamReservation){
		"slow batch": func(ctx context.Context, batch *StreamReservation) { measureBatches(ctx, batch, 1, slowHoldDuration) },
		"busy stream": func(ctx context.Context, batch *StreamReservation) {
			measureBatches(ctx, batch, probeBatchCount, holdDuration)
		},
		"idle stream": func(ctx context.Context, batch *StreamReservation) {
			measureBatches(ctx, batch, 2, holdDuration)
			time.Sleep(slowHoldDuration)
		},
		"refused batch": func(ctx context.Context, batch *StreamReservation) {
			other := batch.stream.pool.NewStream(Consumer{}).NewReservation()
			other.TryReserve(2 * speedTestBatchBytes)
			defer other.ReleaseBytes()
			ctx, cancel := context.WithTimeout(ctx, holdDuration)
			defer cancel()
			sendBatch(ctx, batch, nil)
			time.Sleep(slowHoldDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := NewStreamPool(2 * speedTestBatchBytes)
				batch, page := pool.NewStream(Consumer{}).NewReservation(), pool.NewStream(Consumer{}).NewSnapshotReservation()
				measureBatches(t.Context(), batch, 1, slowHoldDuration)
				measureBatches(t.Context(), batch, 1, 0)
				if page.TryReserve(speedTestBatchBytes) {
					t.Fatal("a page has got the memory of a probe")
				}
				finishProbe(t.Context(), batch)
				if !page.TryReserve(speedTestBatchBytes) {
					t.Fatal("a page was refused after the end of the probe")
				}
			})
		})
	}
}

func TestFirstBatchesOfSlowConsumersDelayNoVerifiedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount, readDuration = 50, 5 * time.Second
		pool := NewStreamPool(8 * speedTestBatchBytes)
		fast := pool.NewStream(Consumer{}).NewReservation()
		measureBatches(t.Context(), fast, probeBatchCount, 0)
		var consumers sync.WaitGroup
		defer consumers.Wait()
		for range slowCount {
			consumers.Go(func() { measureBatches(t.Context(), pool.NewStream(Consumer{}).NewReservation(), 1, readDuration) })
		}
		synctest.Wait()
		if duration := measureBatches(t.Context(), fast, 100, 0); duration > 0 {
			t.Errorf("100 batches of a verified consumer have waited for %v", duration)
		}
	})
}

// newSocketConsumer models a socket that buffers bufferedCount batches, each of which takes readDuration. write returns how long a send blocks.
func newSocketConsumer(bufferedCount int, readDuration time.Duration) (_ Consumer, write func() time.Duration) {
	var drainedAt time.Time
	getUnsentBytes := func() int64 { return int64(max(time.Until(drainedAt), 0) * speedTestBatchBytes / readDuration) }
	return Consumer{GetUnsentBytes: getUnsentBytes}, func() time.Duration {
		backlogDuration := max(time.Until(drainedAt), 0) + readDuration
		drainedAt = time.Now().Add(backlogDuration)
		return max(backlogDuration-time.Duration(bufferedCount)*readDuration, 0)
	}
}

func TestConsumersWithABacklogDelayNoNewFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount, batchCount, fastReadDuration = 50, 100, 50 * time.Millisecond
		pool := NewStreamPool(8 * speedTestBatchBytes)
		sendBatches := func(ctx context.Context, readDuration time.Duration) {
			consumer, write := newSocketConsumer(2, readDuration)
			batch := pool.NewStream(consumer).NewReservation()
			for range batchCount {
				if ctx.Err() == nil {
					sendBatch(ctx, batch, write)
				}
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var consumers sync.WaitGroup
		defer consumers.Wait()
		defer cancel()
		for range slowCount {
			consumers.Go(func() { sendBatches(ctx, 5*time.Second) })
			synctest.Wait()
		}
		startedAt := time.Now()
		sendBatches(ctx, fastReadDuration)
		if duration := time.Since(startedAt); duration > batchCount*fastReadDuration {
			t.Errorf("%d batches of a fast consumer have taken %v, expected at most %v", batchCount, duration, batchCount*fastReadDuration)
		}
	})
}

// A consumer without a backlog counts as fast until it has held a batch for slowHoldDuration, and the fast one is not verified yet.
func TestKnownIssueFirstBatchesOfSlowConsumersDelayAFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount, readDuration = 50, 5 * time.Second
		pool := NewStreamPool(8 * speedTestBatchBytes)
		var consumers sync.WaitGroup
		defer consumers.Wait()
		for range slowCount {
			consumers.Go(func() { measureBatches(t.Context(), pool.NewStream(Consumer{}).NewReservation(), 1, readDuration) })
		}
		synctest.Wait()
		var violation error
		if duration := measureBatches(t.Context(), pool.NewStream(Consumer{}).NewReservation(), 1, 0); duration > readDuration {
			violation = fmt.Errorf("the batch of a fast consumer has waited for %v, expected at most %v", duration, readDuration)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}

// One pause makes a consumer slow, so its next batch queues behind one turn of each slow consumer.
func TestKnownIssueOnePauseDelaysAFastConsumerBehindSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount, readDuration, pauseDuration = 30, 5 * time.Second, 1500 * time.Millisecond
		pool := NewStreamPool(8 * speedTestBatchBytes)
		ctx, cancel := context.WithCancel(t.Context())
		var consumers sync.WaitGroup
		defer consumers.Wait()
		defer cancel()
		for range slowCount {
			consumers.Go(func() {
				for batch := pool.NewStream(Consumer{}).NewReservation(); ctx.Err() == nil; {
					measureBatches(ctx, batch, 1, readDuration)
				}
			})
		}
		time.Sleep(slowCount * readDuration)
		batch := pool.NewStream(Consumer{}).NewReservation()
		if duration := measureBatches(ctx, batch, 1, pauseDuration); duration != pauseDuration {
			t.Fatalf("the batch with the pause has taken %v, expected %v", duration, pauseDuration)
		}
		var violation error
		if duration := measureBatches(ctx, batch, 1, 0); duration > 2*readDuration {
			violation = fmt.Errorf("the batch after a pause of %v has waited for %v, expected at most %v", pauseDuration, duration, 2*readDuration)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}

// The probe fills the socket, whose backlog then takes longer than slowHoldDuration to drain.
func TestBacklogOfACompletedProbeMakesNoStreamSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// No batch of the probe ends at a multiple of slowHoldDuration, where endProbeIfIdle could run before the next one begins.
		const batchCount, readDuration = 5 * probeBatchCount, 410 * time.Millisecond
		pool := NewStreamPool(8 * speedTestBatchBytes)
		consumer, write := newSocketConsumer(4, readDuration)
		batch := pool.NewStream(consumer).NewReservation()
		measureBatches(t.Context(), batch, 1, slowHoldDuration)
		sendBatch(t.Context(), batch, write)
		// page gets the memory of the probe when that ends.
		page := pool.NewStream(Consumer{}).NewSnapshotReservation()
		var waiter sync.WaitGroup
		waiter.Go(func() { _ = page.WaitForBytes(t.Context(), 4*speedTestBatchBytes) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), batchCount*readDuration)
		defer cancel()
		for index := range batchCount {
			if sendBatch(ctx, batch, write); ctx.Err() != nil {
				t.Errorf("batch %d of %d has not been sent within %v", index, batchCount, batchCount*readDuration)
				break
			}
		}
		waiter.Wait()
		page.ReleaseBytes()
		time.Sleep(2 * streamSweepInterval)
	})
}
