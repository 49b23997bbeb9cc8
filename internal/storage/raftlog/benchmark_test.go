//go:build unix

package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	benchmarkRecordBytes  = 350
	benchmarkSegmentBytes = 128 << 20
)

// countWrittenBytes returns the bytes that the process has written to disks.
func countWrittenBytes(b *testing.B) int64 {
	var usage syscall.Rusage
	testkit.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Oublock * 512
}

// BenchmarkSync appends some records and waits for their sync, with a checkpoint every 128 MiB.
func BenchmarkSync(b *testing.B) {
	for _, recordCount := range []int{0, 1, 40, 400} {
		b.Run(fmt.Sprint(recordCount, "records"), func(b *testing.B) {
			log, err := Open(vfs.Default, b.TempDir())
			testkit.RequireNoError(b, err)
			runSyncs(b, log, recordCount, 0)
		})
	}
}

// BenchmarkPacedSync idles between syncs, as a node does, so that each pays for waking its threads.
func BenchmarkPacedSync(b *testing.B) {
	log, err := Open(vfs.Default, b.TempDir())
	testkit.RequireNoError(b, err)
	runSyncs(b, log, 4, 2*time.Millisecond)
}

func runSyncs(b *testing.B, log *Log, recordCount int, pause time.Duration) {
	testkit.RequireNoError(b, log.Replay(0, nil))
	records, result := make([]byte, recordCount*benchmarkRecordBytes), make(chan error, 1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(records)
	var latencies []time.Duration
	var removals sync.WaitGroup
	startCPU, startBytes := cputime.ReadTotal(), countWrittenBytes(b)
	for segmentBytes := 0; b.Loop(); segmentBytes += len(records) {
		time.Sleep(pause)
		start, segment := time.Now(), uint64(0)
		if segmentBytes >= benchmarkSegmentBytes {
			segment, segmentBytes = log.Rotate(), 0
		}
		for record := range slices.Chunk(records, benchmarkRecordBytes) {
			log.Append(record)
		}
		log.Sync(func(_ meta.DiskCounter, err error) { result <- err })
		testkit.RequireNoError(b, <-result)
		latencies = append(latencies, time.Since(start))
		if segment > 0 {
			removals.Go(func() {
				if err := log.RemoveBefore(segment); err != nil {
					b.Error(err)
				}
			})
		}
	}
	removals.Wait()
	testkit.RequireNoError(b, log.Close())
	endCPU, endBytes := cputime.ReadTotal(), countWrittenBytes(b)
	slices.Sort(latencies)
	b.ReportMetric(float64((endCPU-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(endBytes-startBytes)/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}
