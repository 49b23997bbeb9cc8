package monitor

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	prometheusmodel "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	readCountMetric    = "tidemark_reads_total"
	readLatencyMetric  = "tidemark_read_duration_seconds"
	writeLatencyMetric = "tidemark_write_duration_seconds"
	// One in readSamplingRatio reads is timed, because two clock readings are a noticeable part of a cached read.
	readSamplingRatio = 64
	// trafficIntervalCount is how many intervals between samples a report covers.
	trafficIntervalCount = 3
)

// trafficMeter derives recent rates and latencies from the metrics of the data service.
type trafficMeter struct {
	time hlc.Source
	// registry holds only those metrics, so that gathering it is cheap.
	registry                  *prometheus.Registry
	readLatency, writeLatency prometheus.Histogram
	// samples is in time order, and belongs to the caller of takeSample.
	samples    []trafficSample
	scheduling schedulingMeter
	// recent is nil until the second sample. Its message is never modified.
	recent atomic.Pointer[tidemarkv1.Traffic]
}

// trafficSample holds totals since the node started.
type trafficSample struct {
	takenAt                                                     hlc.Instant
	followerReadCount, leaseholderReadCount, followerErrorCount float64
	readLatency, writeLatency                                   *prometheusmodel.Histogram
}

func newTrafficMeter(source hlc.Source) *trafficMeter {
	registry := prometheus.NewRegistry()
	return &trafficMeter{
		time:     source,
		registry: registry,
		readLatency: promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
			Name: readLatencyMetric, Help: "Time in the store of a sample of per-range reads.", Buckets: prometheus.ExponentialBucketsRange(1e-6, 1, 31),
		}),
		writeLatency: promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
			Name: writeLatencyMetric, Help: "Time until a majority has applied a write, on its leaseholder.", Buckets: prometheus.ExponentialBucketsRange(1e-3, 10, 41),
		}),
	}
}

func (m *trafficMeter) takeSample() {
	sample := trafficSample{takenAt: m.time.ReadMonotonic()}
	families, _ := m.registry.Gather() // Only a custom collector can fail.
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch family.GetName() {
			case readCountMetric:
				sample.addReadCount(metric)
			case readLatencyMetric:
				sample.readLatency = metric.GetHistogram()
			case writeLatencyMetric:
				sample.writeLatency = metric.GetHistogram()
			}
		}
	}
	m.samples = append(m.samples[max(len(m.samples)-trafficIntervalCount, 0):], sample)
	first := m.samples[0]
	if seconds := sample.takenAt.Sub(first.takenAt).Seconds(); seconds > 0 {
		m.recent.Store(&tidemarkv1.Traffic{
			FollowerReadsPerSecond:    (sample.followerReadCount - first.followerReadCount) / seconds,
			LeaseholderReadsPerSecond: (sample.leaseholderReadCount - first.leaseholderReadCount) / seconds,
			FollowerRefusalsPerSecond: (sample.followerErrorCount - first.followerErrorCount) / seconds,
			WritesPerSecond:           float64(sample.writeLatency.GetSampleCount()-first.writeLatency.GetSampleCount()) / seconds,
			ReadLatencyP99:            findP99(first.readLatency, sample.readLatency),
			WriteLatencyP99:           findP99(first.writeLatency, sample.writeLatency),
		})
	}
}

// hasRecentRequests reports whether the node has answered a read or a write between its oldest and its newest sample.
func (m *trafficMeter) hasRecentRequests() bool {
	recent := m.recent.Load()
	return recent.GetFollowerReadsPerSecond()+recent.GetLeaseholderReadsPerSecond()+recent.GetWritesPerSecond() > 0
}

func (s *trafficSample) addReadCount(metric *prometheusmodel.Metric) {
	labels := map[string]string{}
	for _, pair := range metric.GetLabel() {
		labels[pair.GetName()] = pair.GetValue()
	}
	count, isAnswered := metric.GetCounter().GetValue(), labels["outcome"] == "ok"
	switch {
	case labels["role"] == "follower" && isAnswered:
		s.followerReadCount += count
	case labels["role"] == "follower":
		s.followerErrorCount += count
	case isAnswered:
		s.leaseholderReadCount += count
	}
}

// findP99 returns the upper bound of the bucket with the 99th percentile of the observations between
// two states of a histogram, or nil if there are none. It is at most the last bucket's bound.
func findP99(earlier, later *prometheusmodel.Histogram) *durationpb.Duration {
	totalCount := later.GetSampleCount() - earlier.GetSampleCount()
	if totalCount == 0 {
		return nil
	}
	var boundSeconds float64
	for i, bucket := range later.GetBucket() {
		boundSeconds = bucket.GetUpperBound()
		if count := bucket.GetCumulativeCount() - earlier.GetBucket()[i].GetCumulativeCount(); 100*count >= 99*totalCount {
			break
		}
	}
	return durationpb.New(time.Duration(boundSeconds * float64(time.Second)))
}

// timedStore records the latency of a store's reads.
type timedStore struct {
	dataservice.Store
	meter *trafficMeter
}

func (m *trafficMeter) wrapStore(store dataservice.Store) dataservice.Store {
	return &timedStore{Store: store, meter: m}
}

func (s *timedStore) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	if rand.Uint32()%readSamplingRatio != 0 {
		return s.Store.Read(read, rows)
	}
	startedAt := s.meter.time.ReadMonotonic()
	result, requestErr := s.Store.Read(read, rows)
	s.meter.readLatency.Observe(s.meter.time.ReadMonotonic().Sub(startedAt).Seconds())
	return result, requestErr
}

// ReadPoints gives each sampled read the time of its whole batch.
func (s *timedStore) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	if rand.IntN(readSamplingRatio) >= len(reads) {
		s.Store.ReadPoints(reads, output)
		return
	}
	startedAt := s.meter.time.ReadMonotonic()
	s.Store.ReadPoints(reads, output)
	s.meter.readLatency.Observe(s.meter.time.ReadMonotonic().Sub(startedAt).Seconds())
}
