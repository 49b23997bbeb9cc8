//go:build !cgo

package pebbleengine

// UsesGoHeap says whether memtables and the block cache are on the Go heap. Without cgo, as in a release, they are.
const UsesGoHeap = true
