package server

import "github.com/tidemark-db/tidemark/internal/meta"

// memoryPlan divides Config.MemoryBytes. All parts are upper bounds that fill on demand.
// What they leave of the Go heap holds replicas, the directory, connections and garbage.
type memoryPlan struct {
	// engineBytes is Pebble's memtables and block cache, which are outside the Go heap.
	engineBytes int64
	// cacheBytes is the read cache, also outside the Go heap.
	cacheBytes int64
	// goHeapBytes is the soft limit of the Go runtime, which holds all the parts below.
	goHeapBytes      int64
	pendingBytes     int64
	retainedLogBytes int64
	// clientBytes holds the requests and replies of client connections, and separately those of the gateway.
	clientBytes int
	// httpBytes holds HTTP requests, which exist as text and decoded.
	httpBytes int
	// backlogBytes applies to each connection to a peer.
	backlogBytes int
}

// minBacklogBytes holds several snapshot chunks or writes of the largest size.
const minBacklogBytes = 8 << 20

// minGoHeapBytes is the Go heap of the lowest budget.
const minGoHeapBytes = 96 << 20

// programBytes is the resident size of a node that holds nothing.
const programBytes = 48 << 20

func planMemory(totalBytes int64) memoryPlan {
	// The Go heap's queues have fixed minimums, so a small budget gives the cache less than its half.
	engineBytes, cacheBytes := totalBytes/8, min(totalBytes/2, totalBytes*7/8-minGoHeapBytes)
	goHeapBytes := totalBytes - engineBytes - cacheBytes
	// The cache also gives way to what no part counts: the program's text, thread stacks and allocator overhead.
	cacheBytes = max(cacheBytes-programBytes-totalBytes/16, cacheBytes/4)
	return memoryPlan{
		engineBytes:      engineBytes,
		cacheBytes:       cacheBytes,
		goHeapBytes:      goHeapBytes,
		pendingBytes:     max(totalBytes/32, 2*minBacklogBytes),
		retainedLogBytes: totalBytes / 32,
		clientBytes:      int(max(totalBytes/8, 3*meta.MaxRequestBytes)),
		httpBytes:        int(max(totalBytes/4, 6*meta.MaxRequestBytes)),
		backlogBytes:     int(max(totalBytes/64, minBacklogBytes)),
	}
}
