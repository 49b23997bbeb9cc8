package monitor

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/kv/store"
)

var lagBucketSeconds = [...]float64{0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30, 60}

// lagHistogram takes weighted observations, which a prometheus.Histogram cannot. The zero value is empty.
type lagHistogram struct {
	mutex      sync.Mutex
	count      uint64
	sumSeconds float64
	// cumulativeCounts[i] counts the observations at or below lagBucketSeconds[i].
	cumulativeCounts [len(lagBucketSeconds)]uint64
}

func (h *lagHistogram) addSamples(samples []store.LagSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sample := range samples {
		seconds := max(sample.Lag, 0).Seconds()
		h.count += uint64(sample.ReplicaCount)
		h.sumSeconds += seconds * float64(sample.ReplicaCount)
		for i, bound := range lagBucketSeconds {
			if seconds <= bound {
				h.cumulativeCounts[i] += uint64(sample.ReplicaCount)
			}
		}
	}
}

func (h *lagHistogram) getMetric() prometheus.Metric {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	buckets := make(map[float64]uint64, len(lagBucketSeconds))
	for i, bound := range lagBucketSeconds {
		buckets[bound] = h.cumulativeCounts[i]
	}
	description := prometheus.NewDesc("tidemark_closed_timestamp_lag_seconds",
		"Age of the closed timestamp of every follower replica, idle ones included, sampled about once a second.", nil, nil)
	return prometheus.MustNewConstHistogram(description, h.count, h.sumSeconds, buckets)
}
