package monitor

import (
	"runtime/metrics"
	"slices"
	"time"
)

// schedulingMeter measures how long runnable goroutines wait for a processor, which a read does before it reaches the store.
type schedulingMeter struct{ previousCounts []uint64 }

// measureP99 covers the time since its last call.
func (m *schedulingMeter) measureP99() time.Duration {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	counts := slices.Clone(histogram.Counts)
	var totalCount, passedCount uint64
	for index, previous := range m.previousCounts {
		counts[index] -= previous
		totalCount += counts[index]
	}
	m.previousCounts = histogram.Counts
	index := slices.IndexFunc(counts, func(count uint64) bool {
		passedCount += count
		return 100*passedCount >= 99*totalCount
	})
	return time.Duration(max(histogram.Buckets[index], 0) * float64(time.Second))
}

// measureReadLatency estimates the p99 of the reads between the last two samples. It returns zero if none was timed.
func (m *trafficMeter) measureReadLatency() time.Duration {
	schedulingDelay, last := m.scheduling.measureP99(), len(m.samples)-1
	storeLatency := findP99(m.samples[max(last-1, 0)].readLatency, m.samples[last].readLatency)
	if storeLatency == nil {
		return 0
	}
	return schedulingDelay + storeLatency.AsDuration()
}
