package election

import "testing"

func TestStarvedNodeTransfersWrittenRangesUnpacedOnlyWhileItIsStalled(t *testing.T) {
	const requestCount, pacedCount = 1000, movesPerTick / movesPerStarvedTransfer
	var pace Pace
	for _, test := range []struct {
		elapsedTickCount int
		hasWrites        bool
		expectedCount    int
	}{{stalledTickCount, true, requestCount}, {stalledTickCount, false, pacedCount}, {stalledTickCount - 1, true, pacedCount}} {
		pace.StartTick(test.elapsedTickCount)
		grantedCount := 0
		for range requestCount {
			if _, isGranted := pace.RequestTransfer(test.hasWrites, true); isGranted {
				grantedCount++
			}
		}
		if grantedCount != test.expectedCount {
			t.Errorf("%d transfers are granted with %+v", grantedCount, test)
		}
	}
}
