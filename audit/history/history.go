// Package history defines the record of an audit: what clients sent and received, and which faults were active.
package history

import (
	"strconv"
	"time"
)

// Timestamp is a Tidemark timestamp, in Unix nanoseconds.
type Timestamp int64

// Instant is a reading of the recorder's monotonic clock, shifted to Unix nanoseconds.
type Instant int64

// Add returns the instant that is duration later.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// NodeID is a node's ID in the cluster. It changes when the node's disk is replaced.
type NodeID int

// NodeIndex is a node's position in cluster.json. It never changes.
type NodeIndex int

// Code is an error code of the API, or one of the recorder's own.
type Code string

// The codes that the recorder and the checks distinguish.
const (
	CodeOK               Code = ""
	CodeConditionFailed  Code = "condition_failed"
	CodeTimestampRefused Code = "timestamp_refused"
	CodeNotClosed        Code = "not_closed"
	CodeNoLocalReplica   Code = "no_local_replica"
	CodeHistoryCollected Code = "history_collected"
	CodeUnavailable      Code = "unavailable"
	CodeOverloaded       Code = "overloaded"
	CodeOutcomeUnknown   Code = "outcome_unknown"

	CodeNotSent    Code = "recorder: not sent"
	CodeNoResponse Code = "recorder: no response"
	CodeMalformed  Code = "recorder: malformed response"
)

// Mode says how a read's timestamp is chosen. The first four are also the names of query parameters.
type Mode string

// The read modes.
const (
	ModeStaleness    Mode = "staleness"
	ModeMaxStaleness Mode = "max_staleness"
	ModeTimestamp    Mode = "timestamp"
	ModeMinTimestamp Mode = "min_timestamp"
	ModeStrong       Mode = "strong"
	ModeTransact     Mode = "transact" // A Transact that only reads. It has no ServedBy.
	ModeCursor       Mode = "cursor"   // A later page of a scan.
	ModeExport       Mode = "export"   // A run of `tidemark export`. Its items have no timestamps. Staleness is its --max-staleness.
)

// Route is the read option of that name.
type Route string

// The routes.
const (
	RouteNearest     Route = "nearest"
	RouteNearestOnly Route = "nearest_only"
	RouteLeaseholder Route = "leaseholder"
	RouteLocal       Route = "local"
)

// Interface is one of the three APIs.
type Interface string

// The interfaces.
const (
	InterfaceHTTP Interface = ""
	InterfaceGRPC Interface = "grpc"
	InterfaceGo   Interface = "go"
)

// Call is one request and its result.
type Call struct {
	Gateway    NodeIndex // For the Go client, the node that it dialed, which gives it its region.
	Interface  Interface `json:",omitempty"`
	Start, End Instant
	Code       Code   `json:",omitempty"`
	HTTPStatus int    `json:",omitempty"`
	GRPCStatus string `json:",omitempty"` // Only if the whole gRPC call failed.
	Message    string `json:",omitempty"`
	// Timestamp is the read or commit timestamp, or an error's closed_timestamp or current_timestamp.
	Timestamp Timestamp
}

// IsAmbiguous reports whether a write with this result may or may not take effect.
func (c Call) IsAmbiguous() bool {
	return c.Code == CodeOutcomeUnknown || c.Code == CodeNoResponse || c.Code == CodeMalformed
}

// Item is a row of a reply.
type Item struct {
	Key       string    `json:"key"`
	Value     string    `json:"value"`
	Timestamp Timestamp `json:"timestamp,string"`
}

// ParseInteger returns zero for an absent row, or one whose value is no decimal integer.
func (i Item) ParseInteger() int64 {
	value, _ := strconv.ParseInt(i.Value, 10, 64)
	return value
}

// Server is an entry of served_by.
type Server struct {
	RangeID int64  `json:"range_id"`
	NodeID  NodeID `json:"node_id"`
	Region  string `json:"region"`
	Role    string `json:"role"`
}

// Read is a get, one page of a scan, or an export.
type Read struct {
	Call
	Mode        Mode
	Route       Route
	Staleness   time.Duration `json:",omitempty"`
	Bound       Timestamp     `json:",omitempty"` // The timestamp or min_timestamp; with ModeCursor, the first page's timestamp.
	Limit       int           `json:",omitempty"` // Nonzero only in a scan.
	IsHeld      bool          `json:",omitempty"` // HoldHistory protected Bound throughout the call.
	TrustsLease bool          `json:",omitempty"` // Only with ModeStrong.
	// BoundRequestedAt, if nonzero, is the start of the strong read whose timestamp Bound is. Bound's age then needs no wall clock.
	BoundRequestedAt Instant  `json:",omitempty"`
	Keys             []string // The keys that the reply covers, present or absent, in the order that it must have.
	Items            []Item
	ServedBy         []Server
}

// Write is a put or delete. Its calls are in order of their start, and share one request_id if there are several.
// A call that starts after the result is known may have had another value or operation.
type Write struct {
	Key          string
	Value        string     // Unique among the key's writes. Empty in a delete.
	IfTimestamp  *Timestamp `json:",omitempty"`
	MinTimestamp Timestamp  `json:",omitempty"`
	MaxTimestamp Timestamp  `json:",omitempty"`
	// HeldUntil is nonzero if hold_writes prevented a commit before that instant.
	HeldUntil Instant `json:",omitempty"`
	Calls     []Call
	// LocalReadCodes has each node's answer to a route=local read at the commit timestamp, sent after the
	// acknowledgement. It is empty if the write was not probed.
	LocalReadCodes []Code `json:",omitempty"`
}

// IsDelete reports whether the write is a delete.
func (w *Write) IsDelete() bool { return w.Value == "" }

// Watch is a watch from now of the interval that holds Keys.
type Watch struct {
	Gateway   NodeIndex
	Interface Interface
	Keys      []string
	Batches   []WatchBatch
}

// WatchBatch is one message of a watch.
type WatchBatch struct {
	ReceivedAt Instant
	Changes    []Item    `json:",omitempty"` // An empty value is a delete.
	Resolved   Timestamp `json:",omitempty"`
}

// Expectation is the availability that the documentation promises during a phase.
type Expectation struct {
	IsHealthy bool
	// ResumeTime, if nonzero, says that 3 s reads continue through every gateway, and that writes and
	// strong reads resume this long after the phase's start.
	ResumeTime time.Duration
	// IsLinkFailure says that the first two affected nodes lack only the link between them. The others are decommissioned.
	IsLinkFailure bool
	// IsCutOff says that the affected nodes are a region without a connection to the others.
	IsCutOff bool
	// IsNodeDown says that the affected nodes are dead, paused or cut off from all others, so their own gateways cannot serve.
	IsNodeDown bool
	// IsTolerated says that the affected nodes work as usual, so no read needs a hedge.
	IsTolerated bool
}

// NetworkFault describes the network of the affected nodes, which their clients use too.
type NetworkFault struct {
	Delay time.Duration // Of everything that they send.
	// IsUnbounded says that lost packets or a limited bandwidth can hold up any connection for longer than a request's timeout.
	IsUnbounded bool
}

// Phase is a period with one fault, or with none.
type Phase struct {
	Expectation
	Name          string
	AffectedNodes []NodeIndex
	NetworkFault  NetworkFault
	Start, End    Instant // The fault is in effect throughout.
	// DisturbedFrom and RecoveredAt enclose the injection, the fault and the recovery.
	DisturbedFrom, RecoveredAt Instant
	RecoveryError              string // Why the cluster had not recovered at the deadline.
}

// ClockSample is what a node's metrics said about it.
type ClockSample struct {
	Node           NodeIndex
	At             Instant
	IsClockHealthy bool
	HasKeptEpoch   bool // It is live, in the epoch from before the step. Its leases depend on that epoch.
}

// ClockStop is a period in which the monotonic clocks of Nodes did not run.
// Only trust_lease assumes running monotonic clocks.
type ClockStop struct {
	Nodes      []NodeIndex
	Start, End Instant
}

// MemorySample is the resident memory of a node, and the documented limit for its --memory.
type MemorySample struct {
	Node                      NodeIndex
	At                        Instant
	ResidentBytes, LimitBytes int64
}

// Recovery is the result of `tidemark recover`, which ends a history.
type Recovery struct {
	LostAt          Instant   // Until then, all nodes ran.
	CompleteThrough Timestamp // As printed.
	Snapshot        Read      // A strong read of all keys, before the first write of the new cluster generation.
}

// AdminCall is a split or a lease transfer. No check uses it; it helps to explain a delay.
type AdminCall struct {
	Call
	Request string
}

// DelayedCommand is a change of a setting to Value, whose request was held back until a change to LaterValue had succeeded.
type DelayedCommand struct {
	Value, LaterValue string
	HTTPStatus        int    // Of the delayed request, or zero.
	FinalValue        string // As listed afterwards.
}

// Node is a position in cluster.json.
type Node struct {
	Region string
	IDs    []NodeID // Every ID that it had.
}

// History is the record of one cluster generation.
type History struct {
	Retention time.Duration
	Nodes     []Node
	Initial   []Item // Every key's first version, in key order, without a value if it is absent. No other keys are recorded.
	// Boundaries maps each key that may start a range to an instant before which it did not.
	Boundaries     map[string]Instant
	Reads          []Read
	Writes         []Write
	Watches        []Watch
	Ledger         Ledger
	Phases         []Phase
	Administration []AdminCall
	// WrongClockSamples are from nodes whose clocks had been seconds away from all others for a while.
	WrongClockSamples []ClockSample
	MemorySamples     []MemorySample
	ClockStops        []ClockStop
	ReadinessProbes   []Call // Requests for /readyz, to nodes with a NetworkFault.
	// Backups has the time and timestamp of each run, with the rows that it has restored, or the error of that restore.
	Backups         []Read
	DelayedCommands []DelayedCommand
	// ReadsAfterReadiness are local 3 s reads on a restarted node, right after its first successful /readyz.
	ReadsAfterReadiness []Call
	// ReadsAfterRollback are from a client of a separate cluster, whose write a rollback has undone.
	ReadsAfterRollback []Call
	// TimeOfDayUntil, if nonzero, is when most clocks became wrong for over a minute. Later timestamps are not the time of day.
	TimeOfDayUntil Instant
	Recovery       *Recovery `json:",omitempty"`
}
