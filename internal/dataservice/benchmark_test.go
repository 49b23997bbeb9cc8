package dataservice

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/dataprotocol"
)

func readProcessCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkPointRead reports the CPU time of both ends of a connection, without storage and without routing.
func BenchmarkPointRead(b *testing.B) {
	for _, batchSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			c := connectClient(b, dialTCP(b, newTestService(&constantStore{value: make([]byte, 256)}, 0), authorizeWriter))
			batch := bytes.Repeat(encodeGet(1), batchSize)
			start := readProcessCPUNanoseconds(b)
			for b.Loop() {
				c.sendFrames(batch)
				for range batchSize {
					c.expectFrame(dataprotocol.KindRows)
				}
			}
			b.ReportMetric(float64(readProcessCPUNanoseconds(b)-start)/float64(b.N*batchSize), "cpu-ns/read")
		})
	}
}
