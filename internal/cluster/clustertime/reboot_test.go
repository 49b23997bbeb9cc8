package clustertime

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// runAfterReboot ticks a cluster of nine nodes, of which one reports for each of wallOffsets. It returns the cluster time minus the true time.
func (l *testLeader) runAfterReboot(duration time.Duration, wallOffsets ...time.Duration) time.Duration {
	for range duration / testTick {
		l.now = l.now.Add(testTick)
		for i, offset := range wallOffsets {
			report := Report{Wall: l.ReadWall().Add(offset), Time: l.ReadWall().Add(offset)}
			if reading := l.keeper.GetReading(0, l.now); reading.IsSynchronized() {
				report.Time, report.StepID, report.Expiration = reading.Time, reading.StepID, 1
			}
			l.keeper.RecordReport(meta.NodeID(i+1), report, l.now)
		}
		l.keeper.UpdateTime(l.now, 9, []meta.NodeID{1, 2, 3, 4, 5})
	}
	return l.keeper.GetReading(0, l.now).Time.Sub(l.ReadWall())
}

func TestOnlyAMajorityOfAllNodesStepsTheTimeAtAReboot(t *testing.T) {
	const hour, downtime = time.Hour, 10 * time.Minute
	for name, test := range map[string]struct {
		firstOffsets []time.Duration
		expected     time.Duration
	}{
		"five voters have booted":  {[]time.Duration{hour, hour, hour, 0, 0}, 0},
		"three voters have booted": {[]time.Duration{hour, hour, hour}, -downtime},
	} {
		l := &testLeader{}
		l.clock = hlc.NewClusterClock(l, hlc.MaxSampleError, 0)
		l.startKeeper(testOrigin.Add(-downtime))
		if offset := l.runAfterReboot(2*time.Minute, test.firstOffsets...); !l.keeper.IsRunning() || (offset-test.expected).Abs() > testTTL {
			t.Errorf("%s: the offset is %v and IsRunning is %t, expected %v and true", name, offset, l.keeper.IsRunning(), test.expected)
		}
		if offset := l.runAfterReboot(testTTL+time.Second, hour, hour, hour, 0, 0, 0, 0, 0, 0); !l.keeper.IsRunning() || offset.Abs() > testTick {
			t.Errorf("%s: the offset is %v once all have, expected 0 without the step delay", name, offset)
		}
		if offset := l.runAfterReboot(50*time.Second, hour, hour, hour, hour, hour); offset.Abs() > testTick {
			t.Errorf("%s: the offset is %v after a brief error of most clocks, expected 0", name, offset)
		}
	}
}
