//go:build !race

package bufferpool

// PoisonBuffer marks the end of the lifetime of buffer's content. It has an effect only with the race detector.
func PoisonBuffer([]byte) {}
