package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

const (
	// absenceSampleInterval is prime, so that a regular pattern of writes to several spans has samples in each.
	absenceSampleInterval = 1021
	// maxAbsenceSampleBytes holds the samples of about 15 M short keys.
	maxAbsenceSampleBytes, absenceSampleOverheadBytes = 1 << 20, 48
	absenceTreeDegree                                 = 16
)

// absenceSample is a key that is deleted or expired from absentFrom on.
type absenceSample struct {
	absentFrom hlc.Timestamp
	key        []byte
}

// absenceSamples tells IndexAbsentKeys where and when a long series of absent keys can arise.
type absenceSamples struct {
	mutex sync.Mutex
	// pending is ordered by absentFrom. It is nil before the first sample.
	pending   *btree.BTreeG[absenceSample]
	sizeBytes int
	// lastTaken holds the keys that were last removed from pending.
	lastTaken [][]byte
}

// sampleAbsence is called for each tombstone and each expiring version.
func (b *Batch) sampleAbsence(key []byte, v *history.Version) {
	if b.absenceCount++; b.absenceCount%absenceSampleInterval != 0 {
		return
	}
	s := &b.store.absences
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		s.pending = btree.NewG(absenceTreeDegree, func(a, b absenceSample) bool {
			return cmp.Or(cmp.Compare(a.absentFrom, b.absentFrom), bytes.Compare(a.key, b.key)) < 0
		})
	}
	if _, isRepeated := s.pending.ReplaceOrInsert(absenceSample{max(v.Timestamp, v.ExpiresAt), cloneKey(key)}); !isRepeated {
		s.sizeBytes += absenceSampleOverheadBytes + len(key)
	}
	for s.sizeBytes > maxAbsenceSampleBytes {
		last, _ := s.pending.DeleteMax()
		s.sizeBytes -= absenceSampleOverheadBytes + len(last.key)
	}
}

// TakeAbsentKeys returns a sample of the keys that were deleted or have expired through the timestamp at since the last call.
// It repeats those of the last result, because a series that grows slowly was then too short to be recorded.
func (s *Store) TakeAbsentKeys(at hlc.Timestamp) (keys [][]byte) {
	samples := &s.absences
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	for samples.sizeBytes > 0 {
		first, _ := samples.pending.Min()
		if first.absentFrom > at {
			break
		}
		samples.pending.DeleteMin()
		keys, samples.sizeBytes = append(keys, first.key), samples.sizeBytes-absenceSampleOverheadBytes-len(first.key)
	}
	if len(keys) > 0 {
		keys, samples.lastTaken = slices.Concat(samples.lastTaken, keys), keys
	}
	return keys
}

// IndexAbsentKeys passes the absent keys around one of TakeAbsentKeys, so that no scan has to. Call it in the background.
func (s *Store) IndexAbsentKeys(key []byte, at hlc.Timestamp) error {
	passed, err := s.reader.FindGaps(key, at)
	for _, span := range passed {
		// A scan of the cache discards the runs that list mostly absent keys.
		for s.cache != nil && span.EndsAfter(span.Start) {
			reason, nextKey := s.cache.Scan(span, at, &rowcache.ScanOutput{RowLimit: maxRunKeyCount})
			if span.Start = nextKey; reason != rowcache.StopSkipLimit {
				break
			}
		}
	}
	return err
}
