// Package engine defines the ordered, durable key-value storage under a node's replicas.
//
// An engine has no log and no write buffer. It changes only by ingestions of sorted tables and plain files, which are atomic and durable.
package engine

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
)

// ErrNoSpace ends an optional ingestion. It has changed nothing, and the engine stays usable.
var ErrNoSpace = errors.New("the disk has too little free space")

// MaxTableBytes is about the size of the largest table. Excise frees the space of a table only with its last key.
const MaxTableBytes = 16 << 20

// Key prefixes. The first byte of every engine key is one of these.
const (
	// PrefixLocal keys hold the store's own state.
	PrefixLocal byte = 1
	// PrefixFirstFormat keys held all versions in format 1 of the data directory. Only the migration reads them.
	PrefixFirstFormat byte = 2
	// PrefixRequest keys hold the records of callers' request IDs, in package requeststore's encoding.
	PrefixRequest byte = 3
	// PrefixSummary, PrefixBase and PrefixHistory keys hold the layers of package history. PrefixSummary includes its expiry index.
	PrefixSummary byte = 4
	PrefixBase    byte = 5
	PrefixHistory byte = 6
)

// A version key ends in KeyTerminator, which occurs nowhere before, and a suffix of VersionSuffixBytes.
const (
	KeyTerminator      = "\x00\x01"
	VersionSuffixBytes = 8
)

// HasVersions reports whether the keys that start with prefix are version keys.
func HasVersions(prefix byte) bool { return prefix == PrefixHistory || prefix == PrefixFirstFormat }

// GetPrefixLength returns the length of key without its version suffix, if it has one.
// All versions of a user key have the same prefix.
func GetPrefixLength(key []byte) int {
	end := len(key) - VersionSuffixBytes
	if end > len(KeyTerminator) && HasVersions(key[0]) && string(key[end-len(KeyTerminator):end]) == KeyTerminator {
		return end
	}
	return len(key)
}

// Purpose is the label under which written bytes are counted.
type Purpose int

// The purposes. An ingestion starts with PurposeCheckpoint, or if it is optional with PurposeMerge.
const (
	PurposeCheckpoint Purpose = iota
	PurposeJoin
	PurposeMerge
	PurposeCompaction
	PurposeRewrite
	PurposeSnapshot
	PurposeCount
)

func (p Purpose) String() string {
	return [PurposeCount]string{"checkpoint", "join", "merge", "compaction", "rewrite", "snapshot"}[p]
}

// Engine is safe for concurrent use.
type Engine interface {
	// NewIterator returns an iterator over [lower, upper) that sees exactly the changes made so far.
	// It may be handed to another goroutine.
	NewIterator(lower, upper []byte) (Iterator, error)
	// NewIngestion returns an ingestion that waits while the disk is full.
	NewIngestion() Ingestion
	// NewOptionalIngestion returns one that fails with ErrNoSpace instead, while there is still space for the other kind.
	NewOptionalIngestion() Ingestion
	ScratchSpace
	// GetFreeBytes returns the free space of the disk.
	GetFreeBytes() int64
	// EstimateTableBytes returns the size on disk of the blocks that may hold keys in [first, last]. It reads only indexes.
	EstimateTableBytes(first, last []byte) (int64, error)
	// Excise durably removes the keys in [lower, upper). Tables that lie within are deleted without being read.
	Excise(lower, upper []byte) error
	// ListFiles returns the files of all commits that are not removed, and those that a crash has left.
	ListFiles() []FileID
	// RemoveFiles frees their space once no iterator sees them. After a crash they may exist again.
	RemoveFiles(ids []FileID) error
	// IsOverloaded reports whether compactions are so far behind that writes should wait.
	// It is cheap enough to call for every write.
	IsOverloaded() bool
	Close() error
}

// Ingestion collects tables, which take effect together. One goroutine uses it and its writers at a time.
type Ingestion interface {
	// SetDeferrable makes the writers pause, so that more urgent work gets the disk and the processors.
	// While isUrgent returns true, they yield only to a slow log. It precedes their first change.
	SetDeferrable(isUrgent func() bool)
	// SetPurpose precedes the first change.
	SetPurpose(purpose Purpose)
	// UseFullCompression compresses versions like other keys, at the cost of CPU time. It precedes the first change.
	UseFullCompression()
	// NewTableWriter returns a writer whose keys must all be below, or all above, those of each other writer.
	NewTableWriter() TableWriter
	// CreateFile returns the writer of a file that Commit makes durable before any table.
	CreateFile() FileWriter
	// Err returns the first error of any writer so far.
	Err() error
	// MakeRequired makes the tables so far complete. After it, an optional ingestion no longer fails with ErrNoSpace.
	MakeRequired() error
	// TakeTables follows MakeRequired, and leaves the ingestion empty. AddTables adds them to another one of the same engine,
	// like the changes of further writers.
	TakeTables() Tables
	AddTables(tables Tables)
	// Commit applies everything that was written, atomically and durably. It returns the first error of any writer.
	Commit() error
	// Discard frees what has not been committed.
	Discard()
}

// Tables holds complete tables, in a form that only their engine knows.
type Tables any

// TableWriter takes changes in ascending order of key. It copies its arguments.
type TableWriter interface {
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange removes the keys in [lower, upper) that preceded the ingestion. Ranges must not overlap.
	DeleteRange(lower, upper []byte)
}

// Iterator moves through keys. Key and Value are valid until the next move.
type Iterator interface {
	SeekGE(key []byte) bool
	// SeekPrefixGE is SeekGE restricted, until the next seek, to the keys that have key's prefix.
	SeekPrefixGE(key []byte) bool
	// SetExpectsAbsence affects only the cost of the next seeks. Reading a table's filter first pays if the key is probably absent.
	SetExpectsAbsence(expectsAbsence bool)
	// SetBlocks precedes the first move, and applies to clones too. Unless blocks may wait, a move that needs the disk
	// requests what it can in blocks, and fails with blockio.ErrWouldBlock.
	SetBlocks(blocks *blockio.Set)
	// EstimateKeyAt returns a key about entryOffset entries after key, or before it for a negative entryOffset. It reads only
	// indexes, and stops earlier after some hundred kilobytes or at limit. The caller must not modify estimate.
	EstimateKeyAt(key, limit []byte, entryOffset int) (estimate []byte, isKnown bool)
	Next() bool
	// SeekLT moves to the last key below key. Only Prev may follow it or Prev, until the next seek.
	SeekLT(key []byte) bool
	Prev() bool
	Key() []byte
	Value() []byte
	// Clone returns an iterator over [lower, upper) that sees the same state of the engine.
	Clone(lower, upper []byte) (Iterator, error)
	// NewFileReader follows SetBlocks.
	NewFileReader() FileReader
	// Err returns the first error that the iterator met. After one, every move returns false.
	Err() error
	// Close returns the first error that the iterator met. After one, its results must be discarded.
	Close() error
}
