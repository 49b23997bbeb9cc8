package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Config holds a store's settings. Start from NewConfig.
type Config struct {
	NodeID meta.NodeID
	// StoreID is the random identifier of the data directory.
	StoreID [16]byte
	// Generation is reported with every read.
	Generation meta.ClusterGeneration
	// GenerationStart is the write lower bound of the recovery that has started Generation, or zero.
	GenerationStart hlc.Timestamp
	// RandomSeed seeds election jitter.
	RandomSeed uint64
	// CloseInterval is the period of closed timestamp updates, which double as node heartbeats between peers.
	CloseInterval time.Duration
	// PeerTimeout is the time without a message after which a peer's ranges elect other leaders.
	PeerTimeout time.Duration
	// MaxClockOffset is the clock bound.
	MaxClockOffset time.Duration
	// MaxRequestedLead is how far a caller's timestamp may move the hybrid clock ahead of the cluster time. A request for a later one waits.
	// It covers the usual difference between two nodes' cluster time.
	MaxRequestedLead time.Duration
	// Retention is the node's --retention. Cluster.GetRetention replaces it.
	Retention time.Duration
	// RequestRetention is the elapsed time for which the record of a caller's request ID is kept.
	RequestRetention time.Duration
	// ExpiryPageBytes bounds the request records that one log entry deletes.
	ExpiryPageBytes int64
	// SplitBytes is the size of the rows, the request records and an eighth of the history, above which a range splits.
	SplitBytes int64
	// SplitRequestsPerSecond is the load on one replica above which its range splits.
	SplitRequestsPerSecond int
	// MergeDelay is how long after its last split or load a small range may merge.
	MergeDelay time.Duration
	// A checkpoint starts when the log has grown by CheckpointBytes, or the write buffer holds BufferBytes.
	// Two write buffers exist while it runs.
	CheckpointBytes, BufferBytes int64
	// LoadExtensionBytes is added to both during a fast bulk load.
	LoadExtensionBytes int64
	// MaxSortedRunCount is that of history.Config.
	MaxSortedRunCount int
	// MergeStepBytes is the input of one step of a merge.
	MergeStepBytes int64
	// FlushesToBase saves a bulk load a third of its disk writes. The smallest nodes lack its memory (journal/bulk-loads.md).
	FlushesToBase bool
	// MaxWritesPerPass is the number of applied rows after which the store starts a sync and sends its messages.
	// As many new writes are proposed during a sync, instead of after it.
	MaxWritesPerPass int
	// MaxLockTimePerPass is the time on locks after which the writes that need them wait for the next pass.
	MaxLockTimePerPass time.Duration
	// BacklogStepSize is the most replicas that one pass wakes for timers, or for an event that concerns all ranges of a node.
	BacklogStepSize int
	// CensusStepSize is the most replicas that one heartbeat or status request visits.
	CensusStepSize int
	// RetainedLogBytes bounds the applied entries kept in memory for followers that are behind.
	RetainedLogBytes int64
	// CopiedRecordBytes bounds the unexpired retry records that splits have copied, except those of splits by size.
	CopiedRecordBytes int64
	// PendingBytes bounds the requests that are accepted and not yet answered.
	PendingBytes int64
	// MinWindowBytes is the lowest limit on the writes that are proposed and not yet replicated.
	MinWindowBytes int64
	// IntakeBytes is the sum of the credit that the peers get. While the node keeps up, they get up to as much again for entries in transit.
	IntakeBytes int64
	// CacheBytes is the memory of the read cache, which is outside the Go heap.
	CacheBytes int64
	// IncomingSnapshotBytes bounds the memory of the snapshots being received. One above a quarter of it is staged on disk.
	// It separately bounds the windows of those being sent.
	IncomingSnapshotBytes int64
	// SnapshotChunkBytes is the highest size of one message of a snapshot.
	SnapshotChunkBytes int
	// SnapshotBytesPerSecond is the lowest limit of all outgoing snapshots together.
	SnapshotBytesPerSecond int64
}

// NewConfig returns the default settings.
func NewConfig(nodeID meta.NodeID) Config {
	return Config{
		NodeID:                 nodeID,
		RandomSeed:             uint64(nodeID),
		CloseInterval:          200 * time.Millisecond,
		PeerTimeout:            time.Second,
		MaxRequestedLead:       10 * time.Millisecond,
		MaxClockOffset:         500 * time.Millisecond,
		Retention:              10 * time.Minute,
		RequestRetention:       24 * time.Hour,
		ExpiryPageBytes:        64 << 10,
		SplitBytes:             64 << 20,
		SplitRequestsPerSecond: 20_000,
		MergeDelay:             time.Minute,
		CheckpointBytes:        128 << 20,
		BufferBytes:            128 << 20,
		MaxSortedRunCount:      32,
		MergeStepBytes:         32 << 20,
		FlushesToBase:          true,
		MaxWritesPerPass:       2048,
		MaxLockTimePerPass:     10 * time.Millisecond,
		BacklogStepSize:        2048,
		CensusStepSize:         8192,
		RetainedLogBytes:       64 << 20,
		CopiedRecordBytes:      128 << 20,
		PendingBytes:           64 << 20,
		MinWindowBytes:         8 << 20,
		IntakeBytes:            64 << 20,
		CacheBytes:             1 << 20,
		IncomingSnapshotBytes:  128 << 20,
		SnapshotChunkBytes:     1 << 20,
		SnapshotBytesPerSecond: 32 << 20,
	}
}
