package monitor

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestTrafficCoversRecentIntervals(t *testing.T) {
	meter := newTrafficMeter(&testkit.SteppingSource{Step: time.Second})
	reads := promauto.With(meter.registry).NewCounterVec(prometheus.CounterOpts{Name: readCountMetric}, []string{"role", "outcome"})
	reads.WithLabelValues("follower", "ok").Add(1000)
	meter.writeLatency.Observe(5)
	meter.takeSample()

	reads.WithLabelValues("follower", "ok").Add(30)
	reads.WithLabelValues("follower", "not_closed").Add(6)
	reads.WithLabelValues("leaseholder", "ok").Add(12)
	reads.WithLabelValues("none", "no_local_replica").Add(99)
	for range 297 {
		meter.writeLatency.Observe(0.07)
	}
	for range 3 {
		meter.writeLatency.Observe(2)
	}
	for range trafficIntervalCount {
		meter.takeSample()
	}
	traffic := meter.recent.Load()
	rates := [...]float64{traffic.GetFollowerReadsPerSecond(), traffic.GetFollowerRefusalsPerSecond(), traffic.GetLeaseholderReadsPerSecond(), traffic.GetWritesPerSecond()}
	if expected := [...]float64{10, 2, 4, 100}; rates != expected {
		t.Errorf("the rates are %v, expected %v", rates, expected)
	}
	if latency := traffic.GetWriteLatencyP99().AsDuration(); latency < 70*time.Millisecond || latency > 90*time.Millisecond {
		t.Errorf("the write latency is %v, expected 70 ms to 90 ms", latency)
	}

	meter.takeSample()
	if traffic := meter.recent.Load(); traffic.GetFollowerReadsPerSecond() != 0 || traffic.GetWriteLatencyP99() != nil {
		t.Errorf("after idle intervals the traffic is %v, expected none", traffic)
	}
}
