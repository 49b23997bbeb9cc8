package sim

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Counters of the calls whose real-time order the oracle checks.
const (
	CounterReadOnlyTransaction Counter = "read-only transaction confirmed"
	CounterStaleRun            Counter = "read-only transaction repeated"
	CounterWatchFromNow        Counter = "watch started from now"
)

// realTimeClient makes one call of several reads, as a router does. It stops at the first error, and at a recovery.
type realTimeClient struct {
	simulation    *simulation
	call          *oracle.RealTimeCall
	recoveryCount uint64
	keys          []oracle.KeyIndex
	freshness     transaction.Freshness
}

func (s *simulation) startRealTimeCall() {
	c := &realTimeClient{simulation: s, call: s.model.BeginRealTimeCall(), recoveryCount: s.counts[CounterRecovery]}
	if s.random.drawChance(75) {
		c.keys = []oracle.KeyIndex{s.drawKey(), s.drawKey(), s.drawKey()}
		c.runTransaction()
		return
	}
	for key := s.drawKey(); len(c.keys) < 4 && int(key) < s.parameters.keyCount; key++ {
		c.keys = append(c.keys, key)
	}
	c.startWatch()
}

func (c *realTimeClient) listReads() (reads []*transaction.SnapshotRead) {
	for _, key := range c.keys {
		reads = append(reads, &transaction.SnapshotRead{Keys: [][]byte{key.GetKey()}})
	}
	return reads
}

// sendReads sends each of reads to its leaseholder, and calls done if all succeed.
func (c *realTimeClient) sendReads(reads []*transaction.SnapshotRead, mode meta.ReadMode, at hlc.Timestamp, done func([]transaction.RowSummary)) {
	s, results, pendingCount := c.simulation, make([]transaction.RowSummary, len(reads)), len(reads)
	if pendingCount == 0 {
		done(nil)
	}
	for i := range reads {
		read := meta.Read{Mode: mode, Timestamp: at, Keys: reads[i].Keys}
		p := s.machinesByNode[s.model.FindRange(read.Keys[0]).Leaseholder].process
		if p == nil || !s.isInjectingFaults {
			return
		}
		call := s.model.BeginRead(read)
		readRows := func(timestamp hlc.Timestamp) {
			if p.serveRead(call, meta.Read{Mode: meta.ReadExact, Timestamp: timestamp, Keys: read.Keys}) != nil || c.recoveryCount != s.counts[CounterRecovery] {
				return
			}
			results[i].ReadTimestamp = call.VisitRows(results[i].AddRow)
			if pendingCount--; pendingCount == 0 {
				done(results)
			}
		}
		p.getStore().CloseTimestamp(&read, func(timestamp hlc.Timestamp, requestErr *meta.Error) {
			if requestErr == nil {
				p.scheduleTask(0, func() { readRows(timestamp) })
			}
		})
	}
}

// runTransaction is one run of a function that reads the keys, and writes nothing.
func (c *realTimeClient) runTransaction() {
	reads := c.listReads()
	c.sendReads(reads[:1], meta.ReadStrong, 0, func(first []transaction.RowSummary) {
		c.freshness.AddStrongRead(reads[0], first[0].ReadTimestamp)
		c.sendReads(reads, meta.ReadExact, c.freshness.Timestamp, func(results []transaction.RowSummary) {
			for i := range reads {
				reads[i].Rows = results[i]
			}
			c.confirmSnapshot(reads)
		})
	})
}

func (c *realTimeClient) confirmSnapshot(reads []*transaction.SnapshotRead) {
	finishCall := func(at hlc.Timestamp) {
		for _, read := range reads {
			c.call.CheckTransactionRead(read.Keys[0], read.Rows.NewestVersion, at)
		}
		c.simulation.counts[CounterReadOnlyTransaction]++
	}
	uncovered := c.freshness.ListUncovered(reads)
	c.sendReads(uncovered, meta.ReadStrong, 0, func(repeats []transaction.RowSummary) {
		if !c.freshness.AddStrongRepeats(uncovered, repeats) {
			finishCall(reads[0].Rows.ReadTimestamp)
			return
		}
		c.sendReads(reads, meta.ReadExact, c.freshness.Timestamp, func(repeats []transaction.RowSummary) {
			if slices.EqualFunc(reads, repeats, (*transaction.SnapshotRead).HasSameRows) {
				finishCall(c.freshness.Timestamp)
			} else {
				c.simulation.counts[CounterStaleRun]++
				c.runTransaction()
			}
		})
	})
}

// startWatch takes the highest strong timestamp of the keys, and then has each of their ranges close it.
func (c *realTimeClient) startWatch() {
	reads := c.listReads()
	c.sendReads(reads, meta.ReadStrong, 0, func(results []transaction.RowSummary) {
		var start hlc.Timestamp
		for _, result := range results {
			start = max(start, result.ReadTimestamp)
		}
		c.sendReads(reads, meta.ReadBounded, start, func([]transaction.RowSummary) {
			c.call.CheckWatchStart(meta.Span{Start: c.keys[0].GetKey(), End: (c.keys[len(c.keys)-1] + 1).GetKey()}, start)
			c.simulation.counts[CounterWatchFromNow]++
		})
	})
}
