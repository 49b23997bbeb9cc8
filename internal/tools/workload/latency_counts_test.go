package workload

import (
	"testing"
	"time"
)

func TestP99BoundCoversAllButTheSlowestHundredth(t *testing.T) {
	for slowCount, expected := range map[int]time.Duration{0: time.Millisecond, 10: time.Millisecond, 11: 1024 * time.Millisecond} {
		var fast, slow latencyCounts
		for range 1000 - slowCount {
			fast.recordLatency(300 * time.Microsecond)
		}
		for range slowCount {
			slow.recordLatency(time.Second)
		}
		if fast.addCounts(slow); fast.getP99Bound(1000) != expected {
			t.Errorf("with %d slow reads of 1,000, the bound is %s, expected %s", slowCount, fast.getP99Bound(1000), expected)
		}
	}
}
