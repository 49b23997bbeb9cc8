package memory

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWritesWaitOnlyForAShortageThatPasses(t *testing.T) {
	for shortageDuration, expectedWait := range map[time.Duration]time.Duration{
		shortageCheckInterval * 3 / 2: 2 * shortageCheckInterval, time.Hour: shortageGracePeriod,
	} {
		synctest.Test(t, func(t *testing.T) {
			var held heldWrites
			start, resumed := time.Now(), make(chan struct{})
			held.collectGarbage = func() { held.setShort(time.Since(start) < shortageDuration) }
			resume := func() { close(resumed) }
			if held.tryHold(resume) {
				t.Fatal("a write is held although memory is not short")
			}
			if held.setShort(true); !held.tryHold(resume) {
				t.Fatal("a write is not held at the start of a shortage")
			}
			if <-resumed; time.Since(start) != expectedWait || held.tryHold(resume) {
				t.Errorf("in a shortage of %s, the write waited for %s or the next is held, expected %s", shortageDuration, time.Since(start), expectedWait)
			}
			time.Sleep(shortageGracePeriod) // The goroutines of held end.
		})
	}
}

func TestRefusedWritesDetectTheEndOfAShortage(t *testing.T) {
	const shortageDuration, budgetBytes, maxCollectionCount = 4 * time.Second, 100 << 20, 12
	synctest.Test(t, func(t *testing.T) {
		limiter, start, collectionCount := &Limiter{budgetBytes: budgetBytes}, time.Now(), 0
		limiter.held.collectGarbage = func() {
			collectionCount++
			limiter.isShort.Store(time.Since(start) < shortageDuration)
			limiter.held.setShort(limiter.isShort.Load())
		}
		limiter.held.collectGarbage()
		time.Sleep(shortageGracePeriod)
		for ; countAdmittedWrites(limiter, nil) == 0; time.Sleep(shortageCheckInterval) {
			if synctest.Wait(); time.Since(start) > shortageDuration*3/2 {
				t.Fatalf("writes are still refused %s after the shortage", time.Since(start)-shortageDuration)
			}
		}
		if time.Since(start) < shortageDuration || collectionCount > maxCollectionCount {
			t.Errorf("writes are admitted after %s and %d collections", time.Since(start), collectionCount)
		}
	})
}
