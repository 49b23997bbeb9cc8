package workload

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// Driver sends the requests of one region's clients. Its methods are safe for concurrent use and
// do not wait for the store. It finishes each call exactly once, within a bounded time, on any goroutine.
type Driver interface {
	// GetTimestamp returns the store's timestamp of the present plus offset.
	GetTimestamp(offset time.Duration) hlc.Timestamp
	// StartRead may use request only until it returns.
	StartRead(request *ReadRequest, receiver ReadReceiver)
	StartWrite(call *WriteCall)
}

// ReadRequest is a get of Keys or, if IsScan is true, a scan of all of Span, which holds at most RowLimit rows.
type ReadRequest struct {
	Keys     [][]byte
	IsScan   bool
	Span     meta.Span
	RowLimit int
	// IsReverse and Output are zero unless the driver is an intervalDriver.
	IsReverse bool
	Output    meta.ScanOutput
	// Grouping is nil without meta.OutputGroups.
	Grouping *meta.Grouping
	Mode     meta.ReadMode
	// Bound is the timestamp for meta.ReadExact, and the minimum timestamp for meta.ReadBounded.
	Bound       hlc.Timestamp
	Route       client.Route
	TrustsLease bool
	// buffer holds the bytes of Keys and Span.
	buffer []byte
}

func (r *ReadRequest) setKeys(shape sample.KeyShape, keys []sample.KeyIndex, isScan bool) {
	r.Keys, r.buffer, r.IsScan, r.Span, r.RowLimit = r.Keys[:0], r.buffer[:0], isScan, meta.Span{}, len(keys)
	formatKey := func(key sample.KeyIndex) []byte {
		start := len(r.buffer)
		r.buffer = shape.AppendKey(r.buffer, key)
		return r.buffer[start:len(r.buffer):len(r.buffer)]
	}
	if isScan {
		r.Span = meta.Span{Start: formatKey(keys[0]), End: formatKey(keys[len(keys)-1] + 1)}
		return
	}
	for _, key := range keys {
		r.Keys = append(r.Keys, formatKey(key))
	}
}

// getPageLimit returns the row limit for the page of a scan that follows answer.
func (r *ReadRequest) getPageLimit(answer *ReadAnswer) int {
	return min(r.RowLimit-len(answer.rows), client.MaxScanLimit)
}

func (r *ReadRequest) needsNextPage(answer *ReadAnswer, cursor string) bool {
	return cursor != "" && r.getPageLimit(answer) > 0
}

// ReadReceiver takes the result of one read.
type ReadReceiver interface {
	// FinishRead ignores answer if err is not nil, and does not keep it.
	FinishRead(answer *ReadAnswer, err error)
}

// ReadAnswer accumulates the replies to a ReadRequest.
type ReadAnswer struct {
	timestamp hlc.Timestamp
	rows      []checker.Row
	servedBy  []client.ServedBy
	// count is the answer to meta.OutputCount, and groups that to meta.OutputGroups. The receiver may keep groups.
	count  int64
	groups []checker.Group
}

var answerPool = sync.Pool{New: func() any { return &ReadAnswer{} }}

func acquireAnswer() *ReadAnswer { return answerPool.Get().(*ReadAnswer) }

// deliverTo passes an answer from acquireAnswer to receiver, and releases it.
func (a *ReadAnswer) deliverTo(receiver ReadReceiver, err error) {
	receiver.FinishRead(a, err)
	clear(a.rows)
	a.count, a.groups, a.timestamp, a.rows, a.servedBy = 0, nil, 0, a.rows[:0], a.servedBy[:0]
	answerPool.Put(a)
}

// AddPage records the timestamp of one reply, and the replicas that served it.
func (a *ReadAnswer) AddPage(timestamp hlc.Timestamp, servedBy ...client.ServedBy) {
	if a.timestamp != 0 && a.timestamp != timestamp {
		// The checker rejects this timestamp, as it must a scan whose pages disagree.
		timestamp = -1
	}
	a.timestamp, a.servedBy = timestamp, append(a.servedBy, servedBy...)
}

// AddRow appends a row without copying it.
func (a *ReadAnswer) AddRow(key, value []byte, timestamp hlc.Timestamp) {
	a.rows = append(a.rows, checker.Row{Key: key, Value: value, Timestamp: timestamp})
}

// StartBlockingRead implements Driver.StartRead by calling read with a copy of request, on a new goroutine.
func StartBlockingRead(request *ReadRequest, receiver ReadReceiver, read func(*ReadRequest, *ReadAnswer) error) {
	clone := *request
	clone.buffer, clone.Span = nil, meta.Span{Start: bytes.Clone(request.Span.Start), End: bytes.Clone(request.Span.End)}
	clone.Keys = make([][]byte, len(request.Keys))
	for i, key := range request.Keys {
		clone.Keys[i] = bytes.Clone(key)
	}
	go func() {
		answer := acquireAnswer()
		answer.deliverTo(receiver, read(&clone, answer))
	}()
}

// WriteCall is a batch of independent writes.
type WriteCall struct {
	Writes []client.Write
	// The driver sets one result per write and then calls Finish. The call is reused afterwards.
	// An error that is no *meta.Error counts as outcome_unknown. Region may stay empty.
	Results []client.WriteResult
	Finish  func()
}

// FailAll gives all writes the same error.
func (c *WriteCall) FailAll(err error) {
	for i := range c.Results {
		c.Results[i] = client.WriteResult{Err: err}
	}
}

// getErrorCode returns the empty code for nil, and fallback for an error that has no code.
func getErrorCode(err error, fallback meta.Code) meta.Code {
	if err == nil {
		return ""
	}
	if storeError, hasCode := errors.AsType[*meta.Error](err); hasCode {
		return storeError.Code
	}
	return fallback
}

// Target is a running store, as the generator sees it.
type Target struct {
	Regions []Region
	// RangeStartKeys holds the first key of each range, in any order.
	RangeStartKeys [][]byte
	// Metrics is nil if the nodes' resource usage is not measured.
	Metrics *MetricsSource
}

// Region is one source of requests.
type Region struct {
	Name   meta.Region
	Driver Driver
	// Watcher is nil if the target has no watches.
	Watcher *client.Client
	// NearestRoundTrip is the round trip from a leaseholder in this region to its nearest follower.
	NearestRoundTrip time.Duration
}
