package timeline

import (
	"fmt"
	"testing"
	"time"
)

// newTimeline has one sample per second. A negative value stands for a node that does not answer.
func newTimeline(values ...float64) *Timeline {
	var timeline Timeline
	for second, value := range values {
		var metrics Metrics
		if value >= 0 {
			metrics = ParseMetrics(fmt.Sprintf("# HELP tidemark_x 1\ntidemark_x{part=\"a b\"} %g\ntidemark_x{part=\"c\"} %[1]g\ntidemark_x_other 5\n", value/2))
		}
		timeline.Metrics = append(timeline.Metrics, Sample[Metrics]{time.Duration(second) * time.Second, metrics})
	}
	return &timeline
}

func TestGrowthContinuesAcrossARestart(t *testing.T) {
	timeline := newTimeline(100, 110, -1, 4, 10, 10)
	if growth := timeline.GetGrowth("tidemark_x", 0); growth != 20 {
		t.Errorf("the growth is %g, expected 20", growth)
	}
	if growth := timeline.GetGrowth("tidemark_x", 3*time.Second); growth != 6 {
		t.Errorf("the growth after 3 s is %g, expected 6", growth)
	}
	if finish := timeline.FindFinishTime("tidemark_x", 0); finish != 4*time.Second {
		t.Errorf("the finish time is %s, expected 4s", finish)
	}
}

func TestRelapseDelaysTheLastingTime(t *testing.T) {
	isPositive := func(metrics Metrics) bool { return metrics.SumSeries("tidemark_x") > 0 }
	if lasting := newTimeline(1, -1, 1, 0, 1, 1).FindLastingTime(isPositive); lasting != 4*time.Second {
		t.Errorf("the condition lasts from %s, expected 4s", lasting)
	}
	if lasting := newTimeline(1, 1, -1).FindLastingTime(isPositive); lasting != End {
		t.Errorf("the condition lasts from %s, although the last sample fails it", lasting)
	}
}

func TestQuantilesOfThirtyNodes(t *testing.T) {
	var times []time.Duration
	for index := range 30 {
		times = append(times, time.Duration(30-index))
	}
	if half, most, last := SelectQuantiles(times, func(d time.Duration) time.Duration { return d }); half != 15 || most != 27 || last != 30 {
		t.Errorf("the quantiles are %d, %d and %d, expected 15, 27 and 30", half, most, last)
	}
}
