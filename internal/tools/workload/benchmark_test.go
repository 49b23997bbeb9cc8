package workload

import (
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// instantStore answers at once and keeps nothing, so its answers are wrong. It leaves the generator's own cost.
type instantStore struct {
	*memoryStore
	values *sync.Pool
}

func (s instantStore) StartRead(request *ReadRequest, receiver ReadReceiver) {
	answer := acquireAnswer()
	answer.AddPage(max(request.Bound, 1))
	value := s.values.Get().(*[]byte)
	*value = sample.AppendValue((*value)[:0], request.Keys[0], sample.WriteID{}, sample.MinValueBytes)
	answer.AddRow(request.Keys[0], *value, 1)
	answer.deliverTo(receiver, nil)
	s.values.Put(value)
}

func (s instantStore) StartWrite(call *WriteCall) {
	call.Results[0] = client.WriteResult{Timestamp: s.GetTimestamp(0)}
	call.Finish()
}

// BenchmarkGenerator reports the generator's cores and the latency of its pacing, without a client or a store.
func BenchmarkGenerator(b *testing.B) {
	for _, rate := range []Rate{100_000, 1_500_000} {
		b.Run(rate.String(), func(b *testing.B) {
			driver := instantStore{values: &sync.Pool{New: func() any { return new([]byte) }}}
			config := Config{KeyCount: 40_000_000, ReadsPerSecond: rate, WritesPerSecond: rate / 12.5, WarmUp: time.Second, Duration: 5 * time.Second}
			config.Target.Regions = []Region{{Name: "a", Driver: driver}, {Name: "b", Driver: driver}, {Name: "c", Driver: driver}}
			config.Target.RangeStartKeys = sample.Shipments.ListSplitKeys(config.KeyCount, 250_000)
			for b.Loop() {
				report := runTestLoad(b, config)
				b.ReportMetric(report.GeneratorCPUSeconds/report.DurationSeconds, "cores")
				b.ReportMetric(report.ReadLatency.P50, "p50-ms")
				b.ReportMetric(report.ReadLatency.P99, "p99-ms")
			}
		})
	}
}
