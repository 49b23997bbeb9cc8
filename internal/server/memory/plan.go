// Package memory keeps a node within --memory. A Budget lowers that flag to the limit of the container, a Plan divides
// the result among the node's parts, and a Limiter enforces the share of the Go heap.
package memory

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
)

// Plan divides a budget. All parts are upper bounds that fill on demand.
// What they leave of the Go heap holds replicas, the directory, connections and garbage.
type Plan struct {
	// TotalBytes is the budget that the plan divides.
	TotalBytes int64
	// residentBytes is the sum of all parts.
	residentBytes int64
	// EngineBytes is Pebble's block cache.
	EngineBytes int64
	// IndexBytes holds the indexes of tables, in the Go heap. The read cache shrinks as they grow, since a miss without one costs four times as much.
	IndexBytes int64
	// BufferBytes is one write buffer. The Go heap holds two.
	BufferBytes int64
	// LoadExtensionBytes is what each write buffer may grow by during a fast bulk load (journal/bulk-loads.md).
	// That memory comes out of the read cache's loan, and leaves a quarter of it. FitToDisk sets it.
	LoadExtensionBytes int64
	// CacheBytes is the read cache, which is outside the Go heap. It gets maxLoanBytes of that only out of goHeapBytes.
	CacheBytes, maxLoanBytes int64
	// goHeapBytes is the soft limit of the Go runtime, which holds all the parts below.
	goHeapBytes      int64
	PendingBytes     int64
	MinWindowBytes   int64
	RetainedLogBytes int64
	// CopiedRecordBytes bounds the retry records that splits copy. Their buffers take up to twice as much.
	CopiedRecordBytes int64
	// IntakeBytes bounds the entries that arrive between two syncs, and separately the snapshots being received.
	IntakeBytes int64
	// InboxBytes applies to each channel. The windows of incoming snapshots must fit.
	InboxBytes int64
	// ClientBytes is the limit of the budget.Pool of the data protocol, and of that of gRPC and HTTP.
	ClientBytes int
	// GatewayBytes holds the gateway's writes and retries. It exceeds what its pool admits, so only abandoned calls can fill it.
	GatewayBytes int
	// WatchBytes holds the batches that watches and subscriptions are sending.
	WatchBytes int
	// WatchCount bounds the watches that the node serves as their gateway.
	WatchCount int
	// BacklogBytes applies to each connection to a peer.
	BacklogBytes int
}

// MinBudgetBytes is the lowest budget that a node runs with.
const MinBudgetBytes = 128 << 20

// memoryBytesPerWatch divides --memory into the number of watches that a node serves as their gateway.
const memoryBytesPerWatch = 256 << 10

// minBacklogBytes holds several snapshot chunks or writes of the largest size.
const minBacklogBytes = 8 << 20

// maxBufferBytes bounds the log that a restart replays, to 4 to 11 s after a crash. A smaller buffer needs smaller merges of
// sorted runs, and so more compactions (journal/write-amplification.md).
const maxBufferBytes = 1 << 30

// The log, the ballast and a slice of a merge of sorted runs are each a multiple of the
// write buffer. So it exceeds smallDiskBufferBytes only up to a diskShareDivisor-th of the disk.
const smallDiskBufferBytes, diskShareDivisor = 128 << 20, 512

// Beyond largeEngineBytes, the block cache grows only enough for the indexes and filters of data of several times the budget.
const largeEngineBytes = 256 << 20

// Beyond largeMarginBytes, the distance between the budget and the limits grows slowly, since most of a large budget is the read cache.
const largeMarginBytes = 64 << 20

// minGoHeapBytes is what the read cache leaves to the Go heap and the program in the lowest budget.
const minGoHeapBytes = 96 << 20

// programBytes is the resident size of a node that holds nothing, of which textBytes are pages of the binary.
const (
	programBytes = 48 << 20
	textBytes    = 30 << 20
)

// NewPlan divides a budget of totalBytes.
func NewPlan(totalBytes int64) Plan {
	// The Go heap's queues have fixed minimums, so a small budget gives the cache less than its half.
	bufferBytes := min(totalBytes/32, maxBufferBytes)
	engineBytes, cacheBytes := totalBytes/8-2*bufferBytes, min(totalBytes/2, totalBytes*7/8-minGoHeapBytes)
	engineBytes = min(engineBytes, max(totalBytes/32, largeEngineBytes))
	cacheBytes = max(cacheBytes-programBytes-totalBytes/16, cacheBytes/4)
	// The runtime's limit is soft, so it keeps a distance from the budget.
	residentBytes := totalBytes - min(totalBytes/32, largeMarginBytes+totalBytes/128)
	goHeapBytes := residentBytes - cacheBytes - textBytes
	if !pebbleengine.UsesGoHeap {
		goHeapBytes -= engineBytes + engineBytes/4 // malloc keeps freed blocks.
	}
	maxLoanBytes := max(goHeapBytes-minHeadroomBytes-2*bufferBytes, 0)
	clientBytes := int(max(totalBytes/8, 3*meta.MaxRequestBytes))
	return Plan{
		TotalBytes:        totalBytes,
		residentBytes:     residentBytes,
		EngineBytes:       engineBytes,
		IndexBytes:        totalBytes / 6,
		BufferBytes:       bufferBytes,
		CacheBytes:        cacheBytes + maxLoanBytes,
		maxLoanBytes:      maxLoanBytes,
		goHeapBytes:       goHeapBytes,
		PendingBytes:      max(totalBytes/32, 2*minBacklogBytes),
		MinWindowBytes:    max(totalBytes/256, minBacklogBytes/2),
		RetainedLogBytes:  totalBytes / 32,
		CopiedRecordBytes: totalBytes / 16,
		IntakeBytes:       totalBytes / 32,
		InboxBytes:        max(totalBytes/32*3, node.NewConfig(0).InboxBytes),
		ClientBytes:       clientBytes,
		GatewayBytes:      4 * clientBytes,
		WatchBytes:        int(totalBytes / 8),
		WatchCount:        int(totalBytes / memoryBytesPerWatch),
		BacklogBytes:      int(max(totalBytes/64, minBacklogBytes)),
	}
}

// FitToDisk returns the plan for a file system of diskBytes, which is low below reservedBytes of free space.
// The Go heap gets the memory of a smaller write buffer.
func (p Plan) FitToDisk(diskBytes, reservedBytes uint64) Plan {
	const maxExtensionFactor = 2
	p.BufferBytes = min(p.BufferBytes, max(int64(diskBytes/diskShareDivisor), smallDiskBufferBytes))
	p.LoadExtensionBytes = min(maxExtensionFactor*p.BufferBytes, maxBufferBytes-p.BufferBytes, p.maxLoanBytes*3/8)
	// With a ballast above half of reservedBytes, a disk would count as full almost as soon as it is low.
	p.LoadExtensionBytes = min(p.LoadExtensionBytes, max(int64(reservedBytes/2)-2*p.BufferBytes, 0))
	return p
}

// GetCheckpointSpaceBytes returns the disk space for the checkpoint of both write buffers, of which a load has extended one.
func (p Plan) GetCheckpointSpaceBytes() int64 { return 2*p.BufferBytes + p.LoadExtensionBytes }

func (p Plan) newCacheLoan(cache ResizableCache) cacheLoan {
	return cacheLoan{cache: cache, ownBytes: p.CacheBytes - p.maxLoanBytes, maxBytes: p.maxLoanBytes}
}
