package meta

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
)

// Limits on requests.
const (
	MaxKeyBytes     = 4 << 10
	MaxValueBytes   = 1 << 20
	MaxRequestKeys  = 10_000
	MaxRequestBytes = 16 << 20
)

// RetryWindow is how long a range remembers the result of a write with a RequestID,
// measured in log timestamps. It is part of the replicated state machine's definition.
const RetryWindow = time.Minute

// RequestID makes a write idempotent within RetryWindow. The zero value disables that.
type RequestID [16]byte

// Write is a put or delete of one key.
type Write struct {
	Key, Value []byte
	IsDelete   bool
	// HasCondition makes the write fail unless the key's current version is IfTimestamp (zero: absent).
	HasCondition bool
	IfTimestamp  hlc.Timestamp
	// MinTimestamp and MaxTimestamp bound the commit timestamp, inclusively. Zero means no bound.
	MinTimestamp, MaxTimestamp hlc.Timestamp
	RequestID                  RequestID
	// RetryDeadline is the same in all attempts of one call. The leaseholder proposes an attempt only
	// at a timestamp in [RetryDeadline-RetryWindow, RetryDeadline], so the record of any attempt
	// outlives all the others, whatever the clocks and delays. Zero disables the check.
	RetryDeadline hlc.Timestamp
}

// ReadMode says how a read's timestamp is chosen.
type ReadMode uint8

// The read modes.
const (
	// ReadStrong reads at a timestamp at or above every write acknowledged before the read began.
	ReadStrong ReadMode = iota
	// ReadExact reads at Read.Timestamp.
	ReadExact
	// ReadBounded reads at the replica's closed timestamp, which must be at least Read.Timestamp.
	ReadBounded
)

// Read is a read from one range: of Keys if IsScan is false, otherwise of Span.
// A read that has no keys and is no scan, or a scan with RowLimit zero, only resolves a timestamp.
type Read struct {
	RangeID   RangeID
	Mode      ReadMode
	Timestamp hlc.Timestamp
	// TrustsLease makes a ReadStrong rely on the lease and the monotonic clock, instead of asking a majority.
	TrustsLease bool
	Keys        [][]byte
	IsScan      bool
	Span        Span
	// A scan stops after RowLimit rows, or after the row with which keys and values reach ByteLimit.
	RowLimit, ByteLimit int
}

// RowWriter receives the rows of a read.
type RowWriter interface {
	// WriteRow must copy key and value, which are valid only during the call.
	WriteRow(key, value []byte, timestamp hlc.Timestamp)
}

// ReadResult describes a successful Read.
type ReadResult struct {
	Timestamp     hlc.Timestamp
	IsLeaseholder bool
	// ResumeKey is where a scan that stopped at a limit continues. It is nil if the span is exhausted.
	ResumeKey []byte
}
