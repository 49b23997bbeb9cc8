package sim

import (
	"bytes"

	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// maxReadSuspension bounds the time for which a read is held in the middle.
const maxReadSuspension = 2 * time.Second

// startRandomRead sends a read of any kind to any machine.
func (s *simulation) startRandomRead() {
	r, key := s.random, s.drawKey()
	read := s.drawRead(key)
	if read.Mode != meta.ReadStrong && r.drawChance(75) {
		if p := s.drawMachine().getRunningProcess(); p != nil {
			_ = p.serveRead(s.model.BeginRead(read), read) // Any replica may refuse.
		}
	} else if p := s.drawRoute(key).process; p != nil {
		p.startLeaseholderRead(read, func(*meta.Error) {})
	}
}

func (s *simulation) drawRead(key oracle.KeyIndex) meta.Read {
	r := s.random
	read := meta.Read{Mode: drawElement(r, meta.ReadStrong, meta.ReadExact, meta.ReadExact, meta.ReadBounded)}
	if read.Mode == meta.ReadStrong {
		read.TrustsLease = r.drawChance(50)
	} else {
		// Timestamps gather at the edges: around the retention, the collection threshold that trails it,
		// the closed timestamp and the clock bound.
		retention := s.parameters.node.Store.Retention
		age := drawElement(r, retention, retention+5*time.Second, 3*time.Second, 300*time.Millisecond, 0, -300*time.Millisecond, -2*time.Second)
		read.Timestamp = s.readClusterTime().Add(r.drawDuration(-200*time.Millisecond, 200*time.Millisecond) - age)
	}
	if r.drawChance(50) {
		descriptor := s.model.GetRange(key).Descriptor
		read.RangeID, read.SenderVersion = descriptor.RangeID, descriptor.Version
	}
	end := min(key+1+oracle.KeyIndex(drawElement(r, 0, 0, 1, 4)), oracle.KeyIndex(s.parameters.keyCount))
	if read.IsScan = r.drawChance(30); read.IsScan {
		read.Span, read.RowLimit = meta.Span{Start: key.GetKey(), End: end.GetKey()}, drawElement(r, 1, 2, 100)
		// The kinds of scan alternate.
		s.counts[CounterScan]++
		read.IsReverse, read.Output = s.counts[CounterScan]%2 == 0, meta.ScanOutput(s.counts[CounterScan]%3)
		s.convertToAggregate(&read)
		return read
	}
	for ; key < end; key++ {
		read.Keys = append(read.Keys, key.GetKey())
	}
	return read
}

// startLeaseholderRead has the timestamp closed on demand, then reads, and calls done with the outcome.
func (p *process) startLeaseholderRead(read meta.Read, done func(*meta.Error)) {
	s := p.machine.simulation
	read.TrustsLease = read.TrustsLease && p.machine.mayTrustLease()
	call := s.model.BeginRead(read)
	p.getStore().CloseTimestamp(&read, func(timestamp hlc.Timestamp, requestErr *meta.Error) {
		if requestErr != nil {
			s.counts[getErrorCounter(requestErr.Code)]++
			done(requestErr)
			return
		}
		p.scheduleTask(0, func() {
			exact := read
			exact.Mode, exact.Timestamp = meta.ReadExact, timestamp
			requestErr := p.serveRead(call, exact)
			switch {
			case requestErr != nil:
				oracle.Require(requestErr.Code != meta.CodeNotClosed, "node %d has closed %d on demand, and refuses the read: %v", p.nodeID, timestamp, requestErr)
			case read.Mode == meta.ReadStrong:
				s.counts[CounterStrongRead]++
			default:
				s.counts[CounterOnDemandRead]++
			}
			done(requestErr)
		})
	})
}

// runSuspendable runs a task that reads storage beside the store's thread. While faults are injected, one such task at
// a time is suspended just before or after it opens storage, until the store has deleted something.
func (p *process) runSuspendable(task func()) (wasSuspended bool) {
	s := p.machine.simulation
	if s.isInjectingFaults && !s.isReadSuspended {
		p.engine.onNextIterator = func(open func()) {
			wasSuspended = true
			if s.random.drawChance(25) {
				open()
				p.suspendRead()
			} else {
				p.suspendRead()
				open()
			}
		}
	}
	task()
	p.engine.onNextIterator = nil
	return wasSuspended
}

// serveRead runs a read as a client's goroutine would, and checks the result.
func (p *process) serveRead(call *oracle.ReadCall, read meta.Read) (requestErr *meta.Error) {
	s := p.machine.simulation
	var result meta.ReadResult
	rangeKeys := p.checker.FindRangeKeys(call) // A split or merge can follow during a suspension.
	wasSuspended := p.runSuspendable(func() { result, requestErr = p.readDecidedRows(&read, call) })
	if s.trace != nil {
		s.tracef("%v: read of %q %q at %d: timestamp %d, error %v", p.machine, read.Keys, read.Span, read.Timestamp, result.Timestamp, requestErr)
	}
	switch {
	case p.machine.process != p:
		return meta.NewError(meta.CodeUnavailable, "node %d crashed during the read", p.nodeID)
	case requestErr != nil && wasSuspended:
		s.counts[CounterReadInvalidated]++
	case requestErr != nil:
		s.counts[getErrorCounter(requestErr.Code)]++
	default:
		call.CheckResult(result, rangeKeys)
		if !result.IsLeaseholder {
			s.counts[CounterFollowerRead]++
		}
	}
	return requestErr
}

func (p *process) suspendRead() {
	s, deletionCount := p.machine.simulation, p.engine.deletionCount
	s.isReadSuspended = true
	if s.waitUntil(s.random.drawDuration(0, maxReadSuspension), func() bool { return p.engine.deletionCount > deletionCount }) {
		s.counts[CounterReadAcrossDeletion]++
	}
	s.isReadSuspended = false
}

// readStore reads as the data service does: a single key first in a batch, then only from the cache, and then from storage.
func (p *process) readStore(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	if read.Output == meta.OutputGroups {
		return p.readGroups(read, rows)
	}
	var answer readAnswer
	if !read.IsScan && len(read.Keys) == 1 && read.Mode != meta.ReadStrong {
		reads := []meta.PointRead{{RangeID: read.RangeID, Mode: read.Mode, Timestamp: read.Timestamp, Key: read.Keys[0]}}
		if p.getStore().ReadPoints(reads, &answer); reads[0].IsAnswered {
			answer.writeRows(rows)
			return answer.result, nil
		}
	}
	cacheOnly := *read
	cacheOnly.IsCacheOnly = true
	if result, requestErr := p.getStore().Read(&cacheOnly, &answer); requestErr == nil {
		answer.writeRows(rows)
		return result, nil
	}
	return p.getStore().Read(read, rows)
}

// readAnswer holds the rows of an attempt that may be abandoned.
type readAnswer struct {
	result meta.ReadResult
	rows   []answerRow
}

type answerRow struct {
	key, value           []byte
	timestamp, expiresAt hlc.Timestamp
}

func (a *readAnswer) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	a.rows = append(a.rows, answerRow{bytes.Clone(key), bytes.Clone(value), timestamp, expiresAt})
}

func (a *readAnswer) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	if a.result = result.ConvertToReadResult(); timestamp != 0 {
		a.WriteRow(read.Key, value, timestamp, expiresAt)
	}
	return true
}

func (a *readAnswer) writeRows(output meta.RowWriter) {
	for _, row := range a.rows {
		output.WriteRow(row.key, row.value, row.timestamp, row.expiresAt)
	}
}
