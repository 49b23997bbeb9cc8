package backupservice

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
)

// changeBytes is the memory of a meta.Change without its keys and value.
var changeBytes = new(meta.Change).GetSizeBytes()

// rowSet computes the rows of span at timestamp from changes in any order. It shortens span to stay within about twice maxBytes.
type rowSet struct {
	span      meta.Span
	timestamp hlc.Timestamp
	maxBytes  int

	versions, deletedSpans []meta.Change
	// usedBytes counts versions, and the whole buffers that they alias.
	usedBytes int
	// deletedBytes counts deletedSpans.
	deletedBytes int
}

// addRecords keeps records.
func (s *rowSet) addRecords(records []byte) error {
	if err := backupformat.VisitChanges(records, s.addChange); err != nil {
		return err
	}
	return s.addUsedBytes(len(records))
}

func (s *rowSet) addChange(change meta.Change) error {
	switch {
	case change.Timestamp > s.timestamp:
	case change.Kind == meta.ChangeDeleteRange:
		if change.GetDeletedSpan().Overlaps(s.span) {
			change.Key, change.End = bytes.Clone(slices.MaxFunc([][]byte{change.Key, s.span.Start}, bytes.Compare)), bytes.Clone(change.End)
			s.deletedSpans = append(s.deletedSpans, change)
			if s.deletedBytes += change.GetSizeBytes(); s.deletedBytes > s.maxBytes {
				s.compactDeletions()
			}
		}
	case s.span.ContainsKey(change.Key):
		s.versions = append(s.versions, change)
		return s.addUsedBytes(changeBytes)
	}
	return nil
}

func (s *rowSet) addUsedBytes(sizeBytes int) error {
	if s.usedBytes += sizeBytes; s.usedBytes <= 2*s.maxBytes {
		return nil
	}
	return s.compactVersions()
}

// selectNewestDeletions returns the newest deleted interval of each key. It overwrites s.deletedSpans.
func (s *rowSet) selectNewestDeletions() []meta.Change {
	deletions := slices.DeleteFunc(s.deletedSpans, func(deletion meta.Change) bool { return !deletion.GetDeletedSpan().Overlaps(s.span) })
	slices.SortFunc(deletions, func(a, b meta.Change) int { return meta.CompareChanges(b, a) })
	return selectEffectiveChanges(deletions)
}

// compactDeletions ends the span where the newest deleted intervals reach half of maxBytes.
func (s *rowSet) compactDeletions() {
	deletions, end := cutChanges(s.selectNewestDeletions(), s.span.Start, s.maxBytes/2)
	if end != nil && s.span.EndsAfter(end) {
		s.span.End = end
		s.versions = slices.DeleteFunc(s.versions, func(version meta.Change) bool { return !s.span.EndsAfter(version.Key) })
	}
	s.deletedSpans, s.deletedBytes = slices.Clone(deletions), 0
	for i := range deletions {
		s.deletedBytes += deletions[i].GetSizeBytes()
	}
}

func (s *rowSet) keepNewestVersions() {
	slices.SortFunc(s.versions, func(a, b meta.Change) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.Timestamp, a.Timestamp))
	})
	s.versions = slices.CompactFunc(s.versions, func(a, b meta.Change) bool { return bytes.Equal(a.Key, b.Key) })
}

// compactVersions copies the newest versions of the first keys into one buffer, and ends the span before the others.
func (s *rowSet) compactVersions() (err error) {
	s.keepNewestVersions()
	records := make([]byte, 0, s.maxBytes)
	s.usedBytes = 0
	for i := range s.versions {
		if s.usedBytes >= s.maxBytes {
			s.span.End = bytes.Clone(s.versions[i].Key)
			break
		}
		records = backupformat.AppendRecord(records, &s.versions[i])
		s.usedBytes = len(records) + changeBytes*(i+1)
	}
	clear(s.versions[:cap(s.versions)])
	s.versions, err = backupformat.DecodeRecords(s.versions[:0], records)
	return err
}

// listRows returns the puts that are visible at the timestamp, in key order. It must be the last call.
func (s *rowSet) listRows() []meta.Change {
	s.keepNewestVersions()
	for _, deletion := range s.selectNewestDeletions() {
		index, _ := slices.BinarySearchFunc(s.versions, deletion.Key, compareKey)
		for ; index < len(s.versions) && deletion.GetDeletedSpan().EndsAfter(s.versions[index].Key); index++ {
			if meta.CompareChanges(s.versions[index], deletion) < 0 {
				s.versions[index].Kind = meta.ChangeDelete
			}
		}
	}
	return slices.DeleteFunc(s.versions, func(version meta.Change) bool {
		return version.Kind != meta.ChangePut || hasExpired(&version, s.timestamp)
	})
}

func compareKey(change meta.Change, key []byte) int { return bytes.Compare(change.Key, key) }

func hasExpired(row *meta.Change, at hlc.Timestamp) bool {
	return row.ExpiresAt != 0 && row.ExpiresAt <= at
}
