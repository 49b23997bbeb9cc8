package workload

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

const (
	// scrapeInterval bounds the usage that goes uncounted when a node dies.
	scrapeInterval = 10 * time.Second
	scrapeTimeout  = 2 * time.Second
)

// MetricsSource locates the Prometheus endpoints of the nodes.
type MetricsSource struct {
	URLs   []string
	Client *http.Client
}

// ServerUsage is what the nodes reported for the measured period.
type ServerUsage struct {
	// NodeCount is the number of nodes that answered at least twice.
	NodeCount         int     `json:"nodes"`
	FailedScrapeCount int     `json:"failed_scrapes"`
	CPUSeconds        float64 `json:"cpu_seconds"`
	MaxNodeCores      float64 `json:"max_node_cores"`
	// ResidentBytes is the sum of each node's highest sample.
	ResidentBytes         float64 `json:"resident_bytes"`
	MaxNodeResidentBytes  float64 `json:"max_node_resident_bytes"`
	ReplicaCount          int     `json:"replicas"`
	PeerMessagesPerSecond float64 `json:"peer_messages_per_second"`
	PeerBytesPerSecond    float64 `json:"peer_bytes_per_second"`
	// The closed timestamp lags are upper bounds of histogram buckets.
	LagP99Milliseconds  float64 `json:"closed_timestamp_lag_p99_ms"`
	LagP999Milliseconds float64 `json:"closed_timestamp_lag_p999_ms"`
}

// nodeCounters holds the metrics that only grow while a process lives.
type nodeCounters struct {
	cpuSeconds, peerMessages, peerBytes, lagCount float64
	// lagBuckets maps an upper bound in seconds to a cumulative count.
	lagBuckets map[float64]float64
}

// addDifference adds later minus earlier.
func (c *nodeCounters) addDifference(later, earlier nodeCounters) {
	c.cpuSeconds += later.cpuSeconds - earlier.cpuSeconds
	c.peerMessages += later.peerMessages - earlier.peerMessages
	c.peerBytes += later.peerBytes - earlier.peerBytes
	c.lagCount += later.lagCount - earlier.lagCount
	if c.lagBuckets == nil {
		c.lagBuckets = map[float64]float64{}
	}
	for bound, count := range later.lagBuckets {
		c.lagBuckets[bound] += count - earlier.lagBuckets[bound]
	}
}

// getLagBound returns the bound, in milliseconds, of the bucket that holds the quantile.
// Beyond the last bucket it returns maxDuration, because JSON has no infinity.
func (c *nodeCounters) getLagBound(quantile float64) float64 {
	if c.lagCount == 0 {
		return 0
	}
	for _, bound := range slices.Sorted(maps.Keys(c.lagBuckets)) {
		if c.lagBuckets[bound] >= quantile*c.lagCount && !math.IsInf(bound, 1) {
			return bound * 1000
		}
	}
	return float64(maxDuration.Milliseconds())
}

type nodeSample struct {
	nodeCounters
	processStartTime, residentBytes, replicaCount float64
}

// nodeUsage accumulates one node's samples.
type nodeUsage struct {
	last                     nodeSample
	sampleCount, failedCount int
	total                    nodeCounters
	maxResidentBytes         float64
}

func (u *nodeUsage) addSample(sample nodeSample) {
	// The process start time is derived from the boot time, which moves with the wall clock.
	if sample.cpuSeconds < u.last.cpuSeconds || math.Abs(sample.processStartTime-u.last.processStartTime) > 2 {
		u.last = nodeSample{}
	}
	if u.sampleCount > 0 {
		u.total.addDifference(sample.nodeCounters, u.last.nodeCounters)
	}
	u.last, u.sampleCount, u.maxResidentBytes = sample, u.sampleCount+1, max(u.maxResidentBytes, sample.residentBytes)
}

// measureUsage waits for the measured period, and records its bounds and the resources used in it.
func (r *run) measureUsage(ctx context.Context, measured *measurements) {
	start, end := r.origin.Add(r.config.WarmUp), r.origin.Add(r.end)
	measured.Start = start
	if retry.SleepFor(ctx, time.Until(start)) != nil {
		return
	}
	if r.config.OnMeasurementStart != nil {
		go r.config.OnMeasurementStart()
	}
	source := r.config.Target.Metrics
	if source == nil || r.config.Generator.Index > 0 {
		source = &MetricsSource{}
	}
	nodes := make([]nodeUsage, len(source.URLs))
	var scrapers sync.WaitGroup
	for i, url := range source.URLs {
		scrapers.Go(func() { nodes[i] = source.monitorNode(ctx, url, end) })
	}
	startCPU, startTicks := cputime.ReadTotal(), readMachineTicks()
	_ = retry.SleepFor(ctx, time.Until(end))
	measured.Duration = min(time.Since(start), r.config.Duration)
	measured.GeneratorCPUSeconds = (cputime.ReadTotal() - startCPU).Seconds()
	endTicks := readMachineTicks()
	measured.StealFraction = divideOrZero(endTicks.stolen-startTicks.stolen, endTicks.total-startTicks.total)
	scrapers.Wait()
	if len(nodes) > 0 {
		measured.Server = summarizeUsage(nodes, measured.Duration)
	}
}

// monitorNode samples a node now, every scrapeInterval, and at end or at the end of ctx.
func (s *MetricsSource) monitorNode(ctx context.Context, url string, end time.Time) nodeUsage {
	var usage nodeUsage
	for isLast := false; ; {
		if sample, err := s.scrapeNode(context.WithoutCancel(ctx), url); err == nil {
			usage.addSample(sample)
		} else {
			usage.failedCount++
		}
		if isLast {
			return usage
		}
		next := time.Now().Add(scrapeInterval)
		if isLast = end.Sub(next) < scrapeTimeout; isLast {
			next = end
		}
		isLast = retry.SleepFor(ctx, time.Until(next)) != nil || isLast
	}
}

func (s *MetricsSource) scrapeNode(ctx context.Context, url string) (nodeSample, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nodeSample{}, err
	}
	// Compression would be charged to the node.
	request.Header.Set("Accept-Encoding", "identity")
	response, err := s.Client.Do(request)
	if err != nil {
		return nodeSample{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nodeSample{}, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return extractSample(families), err
}

func extractSample(families map[string]*dto.MetricFamily) nodeSample {
	sumFamily := func(name string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
		return sum
	}
	sample := nodeSample{
		nodeCounters: nodeCounters{
			cpuSeconds:   sumFamily("process_cpu_seconds_total"),
			peerMessages: sumFamily("tidemark_peer_messages_sent_total"),
			peerBytes:    sumFamily("tidemark_peer_bytes_sent_total"),
			lagBuckets:   map[float64]float64{},
		},
		processStartTime: sumFamily("process_start_time_seconds"),
		residentBytes:    sumFamily("process_resident_memory_bytes"),
		replicaCount:     sumFamily("tidemark_replicas"),
	}
	for _, metric := range families["tidemark_closed_timestamp_lag_seconds"].GetMetric() {
		lags := metric.GetHistogram()
		sample.lagCount += float64(lags.GetSampleCount()) + lags.GetSampleCountFloat()
		for _, bucket := range lags.GetBucket() {
			sample.lagBuckets[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount()) + bucket.GetCumulativeCountFloat()
		}
	}
	return sample
}

func summarizeUsage(nodes []nodeUsage, duration time.Duration) *ServerUsage {
	usage := &ServerUsage{}
	var total nodeCounters
	for _, node := range nodes {
		usage.FailedScrapeCount += node.failedCount
		if node.sampleCount < 2 {
			continue
		}
		usage.NodeCount++
		usage.MaxNodeCores = max(usage.MaxNodeCores, divideOrZero(node.total.cpuSeconds, duration.Seconds()))
		usage.ResidentBytes += node.maxResidentBytes
		usage.MaxNodeResidentBytes = max(usage.MaxNodeResidentBytes, node.maxResidentBytes)
		usage.ReplicaCount += int(node.last.replicaCount)
		total.addDifference(node.total, nodeCounters{})
	}
	usage.CPUSeconds = total.cpuSeconds
	usage.PeerMessagesPerSecond = divideOrZero(total.peerMessages, duration.Seconds())
	usage.PeerBytesPerSecond = divideOrZero(total.peerBytes, duration.Seconds())
	usage.LagP99Milliseconds, usage.LagP999Milliseconds = total.getLagBound(0.99), total.getLagBound(0.999)
	return usage
}
