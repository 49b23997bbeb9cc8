package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// The expiry index lists the versions of the base that have an ExpiresAt, in the order of that. An entry's key is
// indexPrefix, the big-endian ExpiresAt and the user key, and its value is empty.
// Whatever adds such a version to the base adds its entry in the same ingestion, or an earlier one. An entry may outlast its version,
// until its sweep or an IndexPrune.

const (
	// indexPrefix follows the summaries. A prefix beyond the sorted runs would let a compaction write a table that spans them.
	indexPrefix    = string(rune(engine.PrefixSummary)) + "\xff"
	indexKeyOffset = len(indexPrefix) + timestampBytes
	// indexChangeOverheadBytes is the memory of an indexChange without its key.
	indexChangeOverheadBytes = 32
	// indexShareDivisor bounds the changes of one ingestion to a share of a write buffer.
	indexShareDivisor = 2
)

func encodeIndexKey(expiresAt hlc.Timestamp, key []byte) []byte {
	encoded := append(make([]byte, 0, indexKeyOffset+len(key)), indexPrefix...)
	return append(binary.BigEndian.AppendUint64(encoded, uint64(expiresAt)), key...)
}

// indexChange adds or removes an entry.
type indexChange struct {
	engineKey []byte
	isRemoval bool
}

func (c indexChange) getKey() []byte { return c.engineKey[indexKeyOffset:] }

func (c indexChange) getExpiresAt() hlc.Timestamp {
	return hlc.Timestamp(binary.BigEndian.Uint64(c.engineKey[len(indexPrefix):]))
}

func sortByUserKey(entries []indexChange) {
	slices.SortFunc(entries, func(a, b indexChange) int { return bytes.Compare(a.getKey(), b.getKey()) })
}

// seekIndexedVersion moves a cursor of the base to the version of entry. It returns false if there is none, and after an error.
func (c *Cursor) seekIndexedVersion(entry indexChange) bool {
	return c.SeekVersion(entry.getKey(), hlc.MaxTimestamp) && c.ExpiresAt == entry.getExpiresAt()
}

// indexBatch collects the changes of one ingestion, at most one per entry, in any order.
type indexBatch struct {
	changes   []indexChange
	sizeBytes int64
}

func (b *indexBatch) addChange(change indexChange) {
	b.changes = append(b.changes, change)
	b.sizeBytes += int64(indexChangeOverheadBytes + len(change.engineKey))
}

func (b *indexBatch) isFull(config *Config) bool {
	return b.sizeBytes > config.BufferBytes/indexShareDivisor
}

// writeChanges returns the lowest ExpiresAt that it has added, or hlc.MaxTimestamp.
func (b *indexBatch) writeChanges(output engine.TableWriter) (first hlc.Timestamp) {
	slices.SortFunc(b.changes, func(a, b indexChange) int { return bytes.Compare(a.engineKey, b.engineKey) })
	first = hlc.MaxTimestamp
	for _, change := range b.changes {
		if change.isRemoval {
			output.Delete(change.engineKey)
		} else {
			output.Set(change.engineKey, nil)
			first = min(first, change.getExpiresAt())
		}
	}
	return first
}

// visitIndex visits the entries from the engine key lower on, until visit returns false. An entry is valid during its visit.
func (s *Store) visitIndex(lower []byte, visit func(entry indexChange) bool) error {
	iterator, err := s.storage.NewIterator(lower, []byte{engine.PrefixSummary + 1})
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(lower); isValid; isValid = iterator.Next() {
		if len(iterator.Key()) < indexKeyOffset {
			err = fmt.Errorf("%w: %q is not a key of the expiry index", ErrCorrupt, iterator.Key())
		}
		if err != nil || !visit(indexChange{engineKey: iterator.Key()}) {
			break
		}
	}
	return cmp.Or(iterator.Close(), err)
}

func (s *Store) lowerNextExpiry(expiresAt hlc.Timestamp) {
	s.nextExpiryMutex.Lock()
	defer s.nextExpiryMutex.Unlock()
	s.nextExpiry.Store(int64(min(expiresAt, s.getNextExpiry())))
}

func (s *Store) loadNextExpiry() error {
	s.nextExpiryMutex.Lock()
	defer s.nextExpiryMutex.Unlock()
	next := hlc.MaxTimestamp
	err := s.visitIndex(encodeIndexKey(0, nil), func(entry indexChange) bool {
		next = entry.getExpiresAt()
		return false
	})
	s.nextExpiry.Store(int64(next))
	return err
}

// getNextExpiry returns a lower bound of the ExpiresAt in the base, or hlc.MaxTimestamp. It is safe for concurrent use.
func (s *Store) getNextExpiry() hlc.Timestamp { return hlc.Timestamp(s.nextExpiry.Load()) }

// loadLastExpiry follows loadNextExpiry. It searches, because an iterator only moves forward.
func (s *Store) loadLastExpiry() (err error) {
	if s.getNextExpiry() == hlc.MaxTimestamp {
		return nil
	}
	s.lastBaseExpiry = hlc.Timestamp(sort.Search(math.MaxInt, func(expiresAt int) bool {
		isLast := true
		err = cmp.Or(err, s.visitIndex(encodeIndexKey(hlc.Timestamp(expiresAt)+1, nil), func(indexChange) bool {
			isLast = false
			return false
		}))
		return isLast
	}))
	return err
}

// GetLastExpiry returns a timestamp at or above every ExpiresAt. It is zero if no row has had one since Open.
func (s *Store) GetLastExpiry() hlc.Timestamp {
	last, layers := s.lastBaseExpiry, s.layers.Load()
	for _, pair := range layers.buffers {
		last = max(last, pair.versions.pending.expiries.last)
	}
	for _, g := range layers.sortedRuns {
		last = max(last, g.expiries.last)
	}
	return last
}
