package router

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestScanLimitFollowsOverloadAndExpires(t *testing.T) {
	const now, rowCount, maxScanCount = hlc.Instant(1), 512, maxActiveRows / 512
	var limiter scanLimiter
	expectAdmissions := func(at hlc.Instant, expectedCount int) {
		t.Helper()
		count := 0
		for limiter.beginScan(at, rowCount) == nil {
			count++
		}
		if count != expectedCount {
			t.Fatalf("%d scans were admitted, expected %d", count, expectedCount)
		}
	}
	endScans := func(count int, result *Error) {
		for range count {
			limiter.endScan(now, rowCount, result)
		}
	}
	expectAdmissions(now, maxScanCount)
	endScans(100, errReplicasOverloaded)
	expectAdmissions(now, 0)
	endScans(scanLimitDivisor, nil)
	expectAdmissions(now, scanLimitDivisor+1)
	expectAdmissions(now.Add(scanLimitDuration), 99)
}
