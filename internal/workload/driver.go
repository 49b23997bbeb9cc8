package workload

import (
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/checker"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// Driver sends the requests of one region's clients. Its methods are safe for concurrent use and
// do not wait for the store. It finishes each call exactly once, within a bounded time, on any goroutine.
type Driver interface {
	// GetTimestamp returns the store's timestamp of the present plus offset.
	GetTimestamp(offset time.Duration) hlc.Timestamp
	StartRead(call *ReadCall)
	StartWrite(call *WriteCall)
}

// ReadCall is a get of Keys or, if IsScan is true, a scan of all of Span, which holds at most RowLimit rows.
type ReadCall struct {
	Keys     [][]byte
	IsScan   bool
	Span     meta.Span
	RowLimit int
	Mode     meta.ReadMode
	// Bound is the timestamp for meta.ReadExact, and the minimum timestamp for meta.ReadBounded.
	Bound hlc.Timestamp
	Route client.Route

	// The driver fills in the answer with AddPage and AddRow, and then calls Finish.
	// The rows must stay valid until Finish returns, and the call is reused afterwards.
	Finish func(error)

	region    meta.Region
	timestamp hlc.Timestamp
	rows      []checker.Row
	routing   routingOutcome
}

// routingOutcome is a read's contribution to the follower hit fraction. Higher values dominate.
type routingOutcome uint8

const (
	// routingExcluded is a read that no follower of the client's region should have served.
	routingExcluded routingOutcome = iota
	routingHit
	routingMiss
)

// AddPage records the timestamp of one reply, and the replicas that served it.
func (c *ReadCall) AddPage(timestamp hlc.Timestamp, servedBy ...client.ServedBy) {
	if c.timestamp != 0 && c.timestamp != timestamp {
		// The checker rejects this timestamp, as it must a scan whose pages disagree.
		timestamp = -1
	}
	c.timestamp = timestamp
	for _, replica := range servedBy {
		switch {
		case replica.Region == c.region && replica.Role == client.RoleLeaseholder:
		case replica.Region == c.region && replica.IsFirstAttempt:
			c.routing = max(c.routing, routingHit)
		default:
			c.routing = routingMiss
		}
	}
}

// AddRow appends a row to the answer, without copying it.
func (c *ReadCall) AddRow(key, value []byte, timestamp hlc.Timestamp) {
	c.rows = append(c.rows, checker.Row{Key: key, Value: value, Timestamp: timestamp})
}

func (c *ReadCall) getPageLimit() int { return min(c.RowLimit-len(c.rows), client.MaxScanLimit) }

func (c *ReadCall) needsNextPage(cursor string) bool { return cursor != "" && c.getPageLimit() > 0 }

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
	// NearestRoundTrip is the round trip from a leaseholder in this region to its nearest follower.
	NearestRoundTrip time.Duration
}
