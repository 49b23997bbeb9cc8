package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// BenchmarkReplicatedPut reports the time of the stores' threads per write and replica, without sockets, disks and checkpoints.
// Run it with a fixed -benchtime, such as 300000x, because the write buffers are never flushed.
func BenchmarkReplicatedPut(b *testing.B) {
	const warmUpCount = 200_000
	for _, load := range []struct{ rangeCount, writesPerStep int }{{25_000, 12}, {5000, 32}, {1000, 100}} {
		for _, version := range []clusterversion.Version{clusterversion.PeerCredits - 1, clusterversion.Latest} {
			b.Run(fmt.Sprintf("ranges=%d/rate=%d/version=%d", load.rangeCount, 1000*load.writesPerStep, version), func(b *testing.B) {
				c, value := startVirtualCluster(b, load.rangeCount, version, func(*Config) {}), make([]byte, 256)
				startedCount, finishedCount := 0, 0
				done := func(_ hlc.Timestamp, requestErr *meta.Error) {
					if finishedCount++; requestErr != nil {
						b.Fatal(requestErr)
					}
				}
				startPut := func(runStep func()) {
					c.startPut(rand.IntN(load.rangeCount), rand.IntN(4), value, done)
					if startedCount++; startedCount%load.writesPerStep == 0 {
						runStep()
					}
				}
				for range warmUpCount {
					startPut(c.runStep)
				}
				c.threadTime, c.messageBytes = 0, 0
				for b.Loop() {
					startPut(c.runLoadedStep)
				}
				c.runUntil("all answers", func() bool { return finishedCount == startedCount })
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(c.threadTime)/float64(3*b.N), "ns/replica-write")
				b.ReportMetric(float64(c.messageBytes)/float64(b.N), "sent-bytes/write")
			})
		}
	}
}

// runLoadedStep lets a profile omit the start of the cluster.
//
//go:noinline
func (c *virtualCluster) runLoadedStep() { c.runStep() }
