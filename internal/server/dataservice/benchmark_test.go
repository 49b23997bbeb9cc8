package dataservice

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// BenchmarkPointRead reports the CPU time of both ends of a connection, without storage and without routing.
func BenchmarkPointRead(b *testing.B) {
	for _, batchSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			c := connectClient(b, dialTCP(b, newTestService(&constantStore{value: make([]byte, 256)}, 0), authorizeWriter))
			batch := bytes.Repeat(encodeGet(1), batchSize)
			start := cputime.ReadTotal()
			for b.Loop() {
				c.sendFrames(batch)
				for range batchSize {
					c.expectFrame(dataprotocol.KindRows)
				}
			}
			b.ReportMetric(float64(cputime.ReadTotal()-start)/float64(b.N*batchSize), "cpu-ns/read")
		})
	}
}
