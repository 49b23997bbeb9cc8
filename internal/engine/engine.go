// Package engine defines the ordered key-value storage under a node's replicas.
//
// An engine has no log of its own. Commits are atomic and visible at once, but only Flush makes them
// durable. A crash keeps a prefix of the commits; the Raft log replays the rest.
package engine

// Key prefixes. The first byte of every engine key is one of these.
const (
	// PrefixLocal keys hold the store's own state.
	PrefixLocal byte = 1
	// PrefixVersion keys hold versions of user keys, in package mvcc's encoding.
	PrefixVersion byte = 2
	// PrefixRequest keys hold the records of callers' request IDs, in package requeststore's encoding.
	PrefixRequest byte = 3
)

// A version key ends in KeyTerminator, which occurs nowhere before, and a suffix of VersionSuffixBytes.
const (
	KeyTerminator      = "\x00\x01"
	VersionSuffixBytes = 8
)

// GetPrefixLength returns the length of key without its version suffix, if it has one.
// All versions of a user key have the same prefix.
func GetPrefixLength(key []byte) int {
	end := len(key) - VersionSuffixBytes
	if end > len(KeyTerminator) && key[0] == PrefixVersion && string(key[end-len(KeyTerminator):end]) == KeyTerminator {
		return end
	}
	return len(key)
}

// Engine is safe for concurrent use.
type Engine interface {
	NewBatch() Batch
	// NewIterator returns an iterator over [lower, upper) that sees exactly the commits made so far.
	// It may be handed to another goroutine.
	NewIterator(lower, upper []byte) (Iterator, error)
	// Flush blocks until all commits made before the call are durable.
	Flush() error
	// IsOverloaded reports whether flushes or compactions are so far behind that commits will soon block.
	// It is cheap enough to call for every write.
	IsOverloaded() bool
	Close() error
}

// Batch collects mutations, which take effect in order. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(lower, upper []byte)
	// Commit applies the mutations atomically and empties the batch for reuse. An empty commit is free.
	Commit() error
}

// Iterator moves forward through keys. Key and Value are valid until the next move.
type Iterator interface {
	SeekGE(key []byte) bool
	// SeekPrefixGE is SeekGE restricted, until the next seek, to the keys that have key's prefix.
	// It skips the files that do not hold the prefix.
	SeekPrefixGE(key []byte) bool
	Next() bool
	// NextPrefix moves to the first key with a higher prefix, without visiting the deleted keys before it.
	// It must not follow SeekPrefixGE, and the iterator's upper bound must have no version suffix.
	NextPrefix() bool
	Key() []byte
	Value() []byte
	// Err returns the first error that the iterator met. After one, every move returns false.
	Err() error
	// Close returns the first error that the iterator met. After one, its results must be discarded.
	Close() error
}
