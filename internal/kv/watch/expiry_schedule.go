package watch

import (
	"bytes"
	"cmp"
	"time"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// expiryLookahead is how far beyond the closed timestamp one search of storage finds the expiring rows.
	expiryLookahead = time.Minute
	// candidateBytes is the memory of a candidate without its key.
	candidateBytes     = 64
	scheduleTreeDegree = 16
)

// candidate is a row that expires at the timestamp, unless it has been replaced by then.
type candidate struct {
	at  hlc.Timestamp
	key []byte
}

func (c candidate) isBefore(other candidate) bool {
	return cmp.Or(cmp.Compare(c.at, other.at), bytes.Compare(c.key, other.key)) < 0
}

// expirySchedule holds the undelivered candidates before limit, of all versions at or below completeThrough.
type expirySchedule struct {
	candidates          *btree.BTreeG[candidate]
	limit               candidate
	completeThrough     hlc.Timestamp
	sizeBytes, maxBytes int
	// hasOverflowed is true if maxBytes has lowered limit since the last load.
	hasOverflowed bool
}

// loadCandidates replaces the content by the candidates from first on. Storage has all versions of span through closed.
func (e *expirySchedule) loadCandidates(versions Storage, span meta.Span, first candidate, closed hlc.Timestamp) error {
	e.candidates, e.sizeBytes, e.hasOverflowed = btree.NewG(scheduleTreeDegree, candidate.isBefore), 0, false
	e.limit, e.completeThrough = candidate{at: closed.Add(expiryLookahead)}, closed
	return versions.VisitExpiryCandidates(span, first.at-1, e.limit.at, func(key []byte, expiresAt hlc.Timestamp) hlc.Timestamp {
		if found := (candidate{expiresAt, key}); !found.isBefore(first) {
			e.addCandidate(found)
		}
		return e.limit.at
	})
}

// addCandidate copies the key. Beyond maxBytes, it lowers the limit.
func (e *expirySchedule) addCandidate(added candidate) {
	if !added.isBefore(e.limit) {
		return
	}
	if _, exists := e.candidates.ReplaceOrInsert(candidate{added.at, bytes.Clone(added.key)}); !exists {
		e.sizeBytes += candidateBytes + len(added.key)
	}
	for e.sizeBytes > e.maxBytes && e.candidates.Len() > 1 {
		e.limit, _ = e.candidates.DeleteMax()
		e.hasOverflowed = true
		e.sizeBytes -= candidateBytes + len(e.limit.key)
	}
}

func (e *expirySchedule) removeThrough(resolved hlc.Timestamp) {
	for e.hasCandidatesThrough(resolved) {
		removed, _ := e.candidates.DeleteMin()
		e.sizeBytes -= candidateBytes + len(removed.key)
	}
}

func (e *expirySchedule) hasCandidatesThrough(through hlc.Timestamp) bool {
	first, exists := e.candidates.Min()
	return exists && first.at <= through
}

// listExpirations returns those in span and in (after, through].
func (e *expirySchedule) listExpirations(versions Storage, span meta.Span, after, through hlc.Timestamp) ([]meta.Change, error) {
	var due []meta.Change
	e.candidates.AscendRange(candidate{at: after + 1}, candidate{at: through + 1}, func(c candidate) bool {
		if span.ContainsKey(c.key) {
			due = append(due, meta.Change{Kind: meta.ChangeExpire, Key: c.key, Timestamp: c.at})
		}
		return true
	})
	return versions.SelectExpirations(due)
}
