package memory

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusedRequestsDetectTheEndOfAShortage(t *testing.T) {
	const shortageDuration, maxCollectionCount = 4 * time.Second, 20
	synctest.Test(t, func(t *testing.T) {
		var checker shortageChecker
		start, collectionCount, isShort := time.Now(), 0, true
		checker.collectGarbage = func() {
			collectionCount, isShort = collectionCount+1, time.Since(start) < shortageDuration
			checker.setShort(isShort)
		}
		for checker.setShort(true); isShort; synctest.Wait() {
			if time.Sleep(time.Millisecond); time.Since(start) > shortageDuration*3/2 {
				t.Fatalf("requests are still refused %s after the shortage", time.Since(start)-shortageDuration)
			}
			checker.recheckShortage()
		}
		if collectionCount > maxCollectionCount {
			t.Errorf("the shortage has caused %d collections, expected at most %d", collectionCount, maxCollectionCount)
		}
	})
}
