package router

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
)

type (
	// Timestamp is a point on the database's time axis, in Unix nanoseconds.
	Timestamp = hlc.Timestamp
	// NodeID identifies a node.
	NodeID = meta.NodeID
	// RangeID identifies a range.
	RangeID = meta.RangeID
	// Region names a failure domain.
	Region = meta.Region
)

// Route selects the replica that answers a read. The zero value is RouteNearest.
type Route = retrypolicy.Route

// The routes.
const (
	// RouteNearest asks the nearest replica, and others if that is late or cannot serve the timestamp.
	RouteNearest Route = retrypolicy.RouteNearest
	// RouteNearestOnly asks only replicas in the client's region.
	RouteNearestOnly Route = retrypolicy.RouteNearestOnly
	// RouteLeaseholder asks only the leaseholder.
	RouteLeaseholder Route = retrypolicy.RouteLeaseholder
	// RouteLocal asks only the node that answered Dial, which answers from what it already knows or fails at once.
	RouteLocal Route = retrypolicy.RouteLocal
)

// ReadOptions selects a read's timestamp and route. With no time set, the read is strong:
// it sees every write that was acknowledged before it began.
//
// Staleness and Timestamp each exclude the other times. If both bounds are set, the later one applies.
// Durations count back from the cluster time, not from the caller's clock.
type ReadOptions struct {
	// Staleness reads exactly this long ago.
	Staleness time.Duration
	// Timestamp reads at exactly this time.
	Timestamp Timestamp
	// MaxStaleness and MinTimestamp read at the newest timestamp that the nearest replicas can all serve,
	// which must be within the bound.
	MaxStaleness time.Duration
	MinTimestamp Timestamp
	Route        Route
	// TrustLease saves a strong read the round trip in which a majority confirms its leaseholder. The read can then
	// miss acknowledged writes if the leaseholder's monotonic clock has stopped, as in a paused virtual machine.
	TrustLease bool

	// sessionMinTimestamp raises the timestamp that Staleness gives.
	sessionMinTimestamp Timestamp
}

// Role is what a replica was to its range when it answered.
type Role string

// The roles.
const (
	RoleFollower    Role = "follower"
	RoleLeaseholder Role = "leaseholder"
)

// ServedBy names the replica that answered for one range.
type ServedBy struct {
	RangeID RangeID
	NodeID  NodeID
	Region  Region
	Role    Role
	// IsFirstAttempt is true if no other replica was asked first, and the request was not repeated.
	IsFirstAttempt bool
	// IsHedged is true if an attempt was late, so that the read was also sent to another replica. Either may have answered.
	IsHedged bool
}

// Item is one version of a key.
type Item struct {
	Key, Value []byte
	Timestamp  Timestamp
	// ExpiresAt is the timestamp from which the row is absent, or zero if it does not expire.
	ExpiresAt Timestamp
}

// ReadResult is the answer to GetMany or ScanPage.
type ReadResult struct {
	ReadTimestamp Timestamp
	Items         []Item
	ServedBy      []ServedBy
	// Cursor continues a scan at the same timestamp. It is empty on the last page.
	Cursor string
	source readGeneration
}

// readPlan is a validated ReadOptions, with durations converted to a timestamp.
type readPlan struct {
	mode        meta.ReadMode
	timestamp   Timestamp
	route       Route
	trustsLease bool
	// isFresh is true if followers are unlikely to have closed timestamp, so the leaseholder is asked first.
	isFresh            bool
	hasProgressTimeout bool
	deadline           hlc.Instant
	measurement        stalenessMeasurement
}

func (p *readPlan) needsLeaseholder() bool { return p.isFresh || p.route == RouteLeaseholder }

func (o *ReadOptions) isBounded() bool { return o.MaxStaleness != 0 || o.MinTimestamp != 0 }

func (o *ReadOptions) validateOptions() *Error {
	isBounded := o.isBounded()
	switch {
	case o.Staleness < 0 || o.MaxStaleness < 0:
		return meta.NewError(meta.CodeInvalidArgument, "staleness %s and max_staleness %s must not be negative", o.Staleness, o.MaxStaleness)
	case o.Timestamp < 0 || o.MinTimestamp < 0:
		return meta.NewError(meta.CodeInvalidArgument, "timestamp %s and min_timestamp %s must not be negative", o.Timestamp, o.MinTimestamp)
	case o.Staleness != 0 && o.Timestamp != 0 || (o.Staleness != 0 || o.Timestamp != 0) && isBounded:
		return meta.NewError(meta.CodeInvalidArgument, "staleness and timestamp exclude each other, max_staleness and min_timestamp")
	case o.TrustLease && (o.Staleness != 0 || o.Timestamp != 0 || isBounded):
		return meta.NewError(meta.CodeInvalidArgument, "trust_lease applies only to a strong read, which has no staleness, timestamp or bound")
	}
	switch o.Route {
	case "", RouteNearest, RouteNearestOnly, RouteLeaseholder, RouteLocal:
		return nil
	}
	return meta.NewError(meta.CodeInvalidArgument, "route is %.64q, expected nearest, nearest_only, leaseholder or local", o.Route)
}

func (c *Client) planRead(options *ReadOptions, now, deadline hlc.Instant) (readPlan, *Error) {
	if err := options.validateOptions(); err != nil {
		return readPlan{}, err
	}
	plan := readPlan{mode: meta.ReadExact, timestamp: options.Timestamp, route: options.Route, trustsLease: options.TrustLease, deadline: deadline}
	if plan.route == "" {
		plan.route = RouteNearest
	}
	switch {
	case options.Staleness != 0:
		plan.measurement = stalenessMeasurement{staleness: options.Staleness, floor: options.sessionMinTimestamp, startedAt: now}
		plan.timestamp = plan.measurement.measureTimestamp(c)
	case options.MaxStaleness != 0:
		plan.measurement = stalenessMeasurement{staleness: options.MaxStaleness, isBound: true, floor: options.MinTimestamp, startedAt: now}
		plan.mode, plan.timestamp = meta.ReadBounded, plan.measurement.measureTimestamp(c)
	case options.MinTimestamp != 0:
		plan.mode, plan.timestamp = meta.ReadBounded, options.MinTimestamp
	case options.Timestamp == 0:
		plan.mode, plan.isFresh = meta.ReadStrong, true
	}
	return plan, nil
}
