package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// watchMemory returns a function that fails the scenario if a running node has exceeded maxBytes since.
func (s *session) watchMemory(maxBytes int) (verify func()) {
	peakBytes := 0.0
	stop := s.startRepeating(500*time.Millisecond, func(context.Context) {
		for _, node := range s.listRunning() {
			peakBytes = max(peakBytes, s.readMetric(node, "process_resident_memory_bytes"))
		}
	})
	return func() {
		stop()
		s.expectMeasurement(peakBytes <= float64(maxBytes), "peak memory of a node: %.0f MiB of %d MiB", peakBytes/mebibyte, maxBytes/mebibyte)
	}
}

// runAscendingLoad has more writes in progress than the leaseholder admits.
func runAscendingLoad(s *session) {
	refusedCount := s.appendRows(32)
	s.expectMeasurement(refusedCount == 0, "%d writes were refused", refusedCount)
}

// runAscendingLoadWithinShare has no more writes in progress than fit a connection's share of memory.
func runAscendingLoadWithinShare(s *session) {
	refusedCount := s.appendRows(8)
	s.expectMeasurement(refusedCount == 0, "%d writes were refused", refusedCount)
}

// appendRows appends to the last range as fast as its writes are answered. It counts those that are refused as overloaded.
func (s *session) appendRows(writerCount int) int64 {
	const batchLength, valueBytes, rowCount = 250, 1024, 2_000_000
	connection, err := dialNode(s.ctx, s.listMembers()[0])
	s.requireNoError(err)
	defer connection.Close()
	var nextKey atomic.Int64
	var failures sync.Map
	var failureCount, refusedCount atomic.Int64
	writeBatches := func() {
		for end := nextKey.Add(batchLength); end <= rowCount; end = nextKey.Add(batchLength) {
			writes := make([]client.Write, batchLength)
			for index := range writes {
				key := getSampleKey(s.config.Scale.KeyCount + int(end) - batchLength + index)
				writes[index] = client.Write{Key: key, Value: sample.AppendValue(nil, key, sample.WriteID{}, valueBytes)}
			}
			results, err := connection.WriteBatch(s.ctx, writes)
			s.requireNoError(err)
			for _, result := range results {
				if result.Err == nil {
					continue
				}
				if errors.Is(result.Err, client.ErrOverloaded) {
					refusedCount.Add(1)
				} else {
					failureCount.Add(1)
				}
				if _, isKnown := failures.LoadOrStore(result.Err.Error(), true); !isKnown {
					s.logger.Printf("first failure of its kind, near row %d: %v", end, result.Err)
				}
			}
		}
	}
	verifyMemory, start := s.watchMemory(nodeMemoryBytes), time.Now()
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(writeBatches)
	}
	writers.Wait()
	s.expectMeasurement(failureCount.Load() == 0, "%d of %d writes failed other than as overloaded, at %.0f per second", failureCount.Load(), rowCount, rowCount/time.Since(start).Seconds())
	verifyMemory()
	return refusedCount.Load()
}

// runHotKey gives one key three times a node's memory in versions, and then has a snapshot move them.
// The checked load uses the keys around it.
func runHotKey(s *session) {
	const valueBytes, writeInterval, writeCount = 64 << 10, 5 * time.Millisecond, 12_000
	key := append(getSampleKey(s.config.Scale.KeyCount/2), "/hot"...)
	connection, err := dialNode(s.ctx, s.listMembers()[0])
	s.requireNoError(err)
	defer connection.Close()
	s.expectNoFailedRequests(s.runUnderLoad(s.newLoad(workload.Spec{WrittenRangeFraction: 1}), func() {
		defer s.watchMemory(nodeMemoryBytes)()
		var writes sync.WaitGroup
		var successCount atomic.Int64
		start := time.Now()
		for sequence := range writeCount {
			s.sleepFor(time.Until(start.Add(time.Duration(sequence) * writeInterval)))
			value := sample.AppendValue(nil, key, sample.WriteID{Sequence: uint32(sequence)}, valueBytes)
			writes.Add(1)
			connection.WriteAsync(client.Write{Key: key, Value: value}, func(result client.WriteResult) {
				defer writes.Done()
				if result.Err == nil {
					successCount.Add(1)
				}
			})
		}
		writes.Wait()
		s.expectMeasurement(successCount.Load()*valueBytes > nodeMemoryBytes, "%d of %d writes to the hot key succeeded", successCount.Load(), writeCount)
	}))
	replaced := s.listMembers()[1]
	s.eraseDisk(replaced)
	s.restartNode(replaced)
	s.healFaults()
	defer s.watchMemory(nodeMemoryBytes)()
	s.logger.Printf("a new node has all replicas after %s", s.waitForReplication())
}

// lightWritesRetention is short, so that a few seconds cover several expiries.
const lightWritesRetention = 5 * time.Second

// runLightWrites expects that an expiry reads what has been written since the last, not the ranges that hold it.
// Light writes alone would postpone the expiries, so it also deletes an empty interval several times per retention period.
func runLightWrites(s *session) {
	const periodCount = 6
	dataBytes := float64(s.config.Scale.KeyCount * workload.DefaultValueBytes)
	load := s.newLoad(workload.Spec{WrittenRangeFraction: 1})
	connection, err := dialNode(s.ctx, s.listMembers()[0])
	s.requireNoError(err)
	defer connection.Close()
	s.expectNoFailedRequests(s.runUnderLoad(load, func() {
		defer s.startRepeating(lightWritesRetention/4, func(ctx context.Context) {
			// A failure lowers the count of expiries, which is checked below.
			_, _ = connection.DeleteRange(ctx, client.DeleteRangeRequest{Start: []byte("unused/"), End: []byte("unused0")})
		})()
		s.waitUntil("the data load has expired", progressTimeout, func(context.Context) error {
			if sizeBytes := s.sumMetric("tidemark_history_generation_bytes") + s.sumMetric("tidemark_history_buffer_bytes"); sizeBytes > dataBytes/100 {
				return fmt.Errorf("the history still has %.0f bytes", sizeBytes)
			}
			return nil
		})
		s.sleepFor(periodCount * lightWritesRetention) // The compactions of the data load end.
		node := s.listMembers()[0]
		readBytes, expiryCount := s.measureReadBytes(node), s.readMetric(node, "tidemark_history_expiries_total")
		s.sleepFor(periodCount * lightWritesRetention)
		readBytes, expiryCount = s.measureReadBytes(node)-readBytes, s.readMetric(node, "tidemark_history_expiries_total")-expiryCount
		s.expectMeasurement(expiryCount >= periodCount/2 && readBytes <= dataBytes/10,
			"during %.0f expiries, a node with %.0f MiB of values read %.1f MiB", expiryCount, dataBytes/mebibyte, readBytes/mebibyte)
	}))
}

// measureReadBytes returns what the node has read from files and sockets. It needs Linux.
func (s *session) measureReadBytes(node *process) float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.GetNode().PID))
	s.requireNoError(err)
	var readBytes float64
	_, err = fmt.Sscanf(string(content), "rchar: %f", &readBytes)
	s.requireNoError(err)
	return readBytes
}
