package server

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
)

// memoryPlan divides Config.MemoryBytes. All parts are upper bounds that fill on demand.
// What they leave of the Go heap holds replicas, the directory, connections and garbage.
type memoryPlan struct {
	// totalBytes is the budget that the plan divides.
	totalBytes int64
	// residentBytes is the sum of all parts.
	residentBytes int64
	// engineBytes is Pebble's block cache.
	engineBytes int64
	// indexBytes holds the indexes of tables, in the Go heap. The read cache shrinks as they grow, since a miss without one costs four times as much.
	indexBytes int64
	// bufferBytes is one write buffer. The Go heap holds two.
	bufferBytes int64
	// cacheBytes is the read cache, which is outside the Go heap. It gets maxLoanBytes of that only out of goHeapBytes.
	cacheBytes, maxLoanBytes int64
	// goHeapBytes is the soft limit of the Go runtime, which holds all the parts below.
	goHeapBytes      int64
	pendingBytes     int64
	minWindowBytes   int64
	retainedLogBytes int64
	// copiedRecordBytes bounds the retry records that splits copy. Their buffers take up to twice as much.
	copiedRecordBytes int64
	// intakeBytes bounds the entries that arrive between two syncs, and separately the snapshots being received.
	intakeBytes int64
	// inboxBytes applies to each channel. The windows of incoming snapshots must fit.
	inboxBytes int64
	// clientBytes is the limit of the budget.Pool of the data protocol, and of that of gRPC and HTTP.
	clientBytes int
	// gatewayBytes holds the gateway's writes and retries. It exceeds what its pool admits, so only abandoned calls can fill it.
	gatewayBytes int
	// watchBytes holds the batches that watches and subscriptions are sending.
	watchBytes int
	// watchCount bounds the watches that the node serves as their gateway.
	watchCount int
	// backlogBytes applies to each connection to a peer.
	backlogBytes int
}

// minBacklogBytes holds several snapshot chunks or writes of the largest size.
const minBacklogBytes = 8 << 20

// minBaseFlushBufferBytes is the write buffer from which store.Config.FlushesToBase is set. A smaller one fills no table.
const minBaseFlushBufferBytes = 16 << 20

// maxBufferBytes bounds the log that a restart replays, to 4 to 11 s after a crash. A smaller buffer needs smaller merges,
// and so more compactions (journal/write-amplification.md).
const maxBufferBytes = 1 << 30

// The log, the ballast and a merge's slice are each a multiple of the write buffer.
// So it exceeds smallDiskBufferBytes only up to a diskShareDivisor-th of the disk.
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

func planMemory(totalBytes int64) memoryPlan {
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
	return memoryPlan{
		totalBytes:        totalBytes,
		residentBytes:     residentBytes,
		engineBytes:       engineBytes,
		indexBytes:        totalBytes / 6,
		bufferBytes:       bufferBytes,
		cacheBytes:        cacheBytes + maxLoanBytes,
		maxLoanBytes:      maxLoanBytes,
		goHeapBytes:       goHeapBytes,
		pendingBytes:      max(totalBytes/32, 2*minBacklogBytes),
		minWindowBytes:    max(totalBytes/256, minBacklogBytes/2),
		retainedLogBytes:  totalBytes / 32,
		copiedRecordBytes: totalBytes / 16,
		intakeBytes:       totalBytes / 32,
		inboxBytes:        max(totalBytes/32*3, node.NewConfig(0).InboxBytes),
		clientBytes:       clientBytes,
		gatewayBytes:      4 * clientBytes,
		watchBytes:        int(totalBytes / 8),
		watchCount:        int(totalBytes / memoryBytesPerWatch),
		backlogBytes:      int(max(totalBytes/64, minBacklogBytes)),
	}
}

// fitToDisk returns the plan for a file system of diskBytes. The Go heap gets the memory of a smaller write buffer.
func (p memoryPlan) fitToDisk(diskBytes uint64) memoryPlan {
	p.bufferBytes = min(p.bufferBytes, max(int64(diskBytes/diskShareDivisor), smallDiskBufferBytes))
	return p
}

func (p memoryPlan) newCacheLoan(cache resizableCache) cacheLoan {
	return cacheLoan{cache: cache, ownBytes: p.cacheBytes - p.maxLoanBytes, maxBytes: p.maxLoanBytes}
}
