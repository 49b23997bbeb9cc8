//go:build cgo

package pebbleengine

// UsesGoHeap says whether memtables and the block cache are on the Go heap. With cgo, Pebble takes them from malloc.
const UsesGoHeap = false
