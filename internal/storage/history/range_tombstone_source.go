package history

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// expandedSource adds a tombstone above each version of its source that a range tombstone has ended. It omits the later ones,
// so that a key stays absent since its first deletion, however often its interval is deleted again.
// Below a key's last version, it adds one in place of those that a prunedSource may have omitted.
type expandedSource struct {
	source source
	// layers holds those of the view that have a range tombstone or a fence in the span.
	layers           []layer
	minReadTimestamp hlc.Timestamp
	// stored is the item of source. current is either that or tombstone, whose key is a copy of current's.
	stored, current *item
	tombstone       item
}

func (s *expandedSource) seek(key []byte, at hlc.Timestamp) *item {
	if s.stored = s.source.seek(key, at); at == hlc.MaxTimestamp {
		return s.startKey()
	}
	s.tombstone.key = append(s.tombstone.key[:0], key...)
	return s.selectVersion(at)
}

// skipTo is seek for an older version of the current key.
func (s *expandedSource) skipTo(key []byte, at hlc.Timestamp) *item {
	if s.stored != nil && s.stored.isBefore(key, at) {
		s.stored = s.source.skipTo(key, at)
	}
	return s.selectVersion(at)
}

func (s *expandedSource) next() *item {
	at := s.current.Timestamp - 1
	if s.current == s.stored {
		s.stored = s.source.next()
	}
	return s.selectVersion(at)
}

func (s *expandedSource) startKey() *item {
	if s.stored == nil {
		return nil
	}
	s.tombstone.key = append(s.tombstone.key[:0], s.stored.key...)
	return s.selectVersion(hlc.MaxTimestamp)
}

// selectVersion moves to the current key's newest version at or below at, or else to the next key.
func (s *expandedSource) selectVersion(at hlc.Timestamp) *item {
	var deletedAt hlc.Timestamp
	isOnKey := s.stored != nil && bytes.Equal(s.stored.key, s.tombstone.key)
	if isOnKey {
		deletedAt = s.findDeletion()
	} else if at >= s.minReadTimestamp {
		deletedAt = s.findPruningTombstone(s.minReadTimestamp)
	}
	switch {
	case deletedAt != 0 && deletedAt <= at:
		s.tombstone.Version, s.current = Version{Timestamp: deletedAt, IsTombstone: true}, &s.tombstone
	case isOnKey:
		s.current = s.stored
	default:
		return s.startKey()
	}
	return s.current
}

// visitTrees yields the range tombstones of each layer in which no fence hides the current key, from the newest on.
func (s *expandedSource) visitTrees(yield func(*tombstoneTree) bool) {
	for _, l := range s.layers {
		if !yield(l.getTombstones()) {
			return
		}
		if _, isCleared := l.getFences().findFence(s.tombstone.key); isCleared {
			return
		}
	}
}

// findDeletion returns the timestamp at which a range tombstone has ended the stored version, or zero.
func (s *expandedSource) findDeletion() hlc.Timestamp {
	oldest := hlc.MaxTimestamp
	for tree := range s.visitTrees {
		oldest = tree.findOldest(s.stored.key, s.stored.Timestamp, oldest)
	}
	if oldest == hlc.MaxTimestamp || s.stored.IsAbsentAt(oldest) {
		return 0
	}
	return oldest
}

// findPruningTombstone returns the timestamp of the current key's newest range tombstone at or below at, or zero.
func (s *expandedSource) findPruningTombstone(at hlc.Timestamp) (newest hlc.Timestamp) {
	for tree := range s.visitTrees {
		newest = tree.findNewest(s.tombstone.key, newest, at)
	}
	return newest
}

// prunedSource omits the spans that the range tombstones of newer layers have deleted at or below view.minReadTimestamp.
type prunedSource struct {
	source
	view  *view
	trees []*tombstoneTree
}

func (s *prunedSource) seek(key []byte, at hlc.Timestamp) *item {
	return s.skipDeleted(s.source.seek(key, at))
}

func (s *prunedSource) next() *item { return s.skipDeleted(s.source.next()) }

func (s *prunedSource) skipTo(key []byte, at hlc.Timestamp) *item {
	return s.skipDeleted(s.source.skipTo(key, at))
}

func (s *prunedSource) skipDeleted(current *item) *item {
	for current != nil {
		var widest *RangeTombstone
		for _, tree := range s.trees {
			widest = tree.findWidest(current.key, s.view.minReadTimestamp, widest)
		}
		if widest == nil {
			break
		}
		if s.view.prunedThrough = max(s.view.prunedThrough, widest.Timestamp); len(widest.End) == 0 {
			return nil
		}
		current = s.source.seek(widest.End, hlc.MaxTimestamp)
	}
	return current
}
