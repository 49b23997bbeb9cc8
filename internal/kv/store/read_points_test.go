package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestBatchAnswersOnlyCachedReadsThatTheViewAllows(t *testing.T) {
	const threshold, closed hlc.Timestamp = 10, 20
	s := openFollowerStore(t)
	for _, key := range []string{"a", "z"} {
		s.storage.batch.Put([]byte(key), nil, 1)
	}
	s.storage.commitBatch()
	r := s.replicas.GetReplica(1)
	r.state.CollectionThreshold = threshold
	r.history.Raise(closed)
	r.state.Lease.Sequence = 5
	s.views.publishView(r)
	version, sequence := r.state.Descriptor.Version, r.state.Lease.Sequence
	reads := []meta.PointRead{
		{RangeID: 1, Key: []byte("z"), Timestamp: closed},
		{RangeID: 1, Key: []byte("a"), Timestamp: closed + 1},
		{RangeID: 1, Key: []byte("a"), Timestamp: threshold - 1},
		{RangeID: 1, Key: []byte("b"), Timestamp: closed},
		{RangeID: 3, Key: []byte("a"), Timestamp: closed},
		{RangeID: 1 << 40, Key: []byte("a"), Timestamp: closed},
		{RangeID: 1, Key: []byte("a"), Timestamp: closed, ChecksRange: true, DescriptorVersion: version - 1, LeaseSequence: sequence},
		{RangeID: 1, Key: []byte("a"), Timestamp: closed, ChecksRange: true, DescriptorVersion: version + 1, LeaseSequence: sequence},
		{RangeID: 1, Key: []byte("a"), Timestamp: closed, ChecksRange: true, DescriptorVersion: version, LeaseSequence: sequence - 1},
		{RangeID: 1, Key: []byte("a"), Timestamp: closed, ChecksRange: true, DescriptorVersion: version, LeaseSequence: sequence},
		{RangeID: 1, Key: []byte("a"), Timestamp: closed, ChecksRange: true, DescriptorVersion: version, LeaseSequence: sequence + 1},
		{RangeID: 1, Key: []byte("a"), Timestamp: threshold},
		{RangeID: 1, Key: []byte("a"), Mode: meta.ReadBounded},
	}
	const firstAllowedIndex = 9
	s.ReadPoints(reads, discardedRows{})
	for index, read := range reads {
		if isExpected := index >= firstAllowedIndex; read.IsAnswered != isExpected {
			t.Errorf("IsAnswered of %+v is %t, expected %t", read, read.IsAnswered, isExpected)
		}
	}
}

// collectingWriter raises the replica's threshold when it gets an answer.
type collectingWriter struct {
	views   *viewPublisher
	replica *localReplica
}

func (w collectingWriter) WritePoint(*meta.PointRead, meta.PointResult, []byte, hlc.Timestamp, hlc.Timestamp) bool {
	w.views.restrictView(w.replica, w.replica.state.Descriptor, hlc.MaxTimestamp)
	return true
}

func TestBatchAnswersNothingOnceItsViewIsReplaced(t *testing.T) {
	s := openFollowerStore(t)
	s.storage.batch.Put([]byte("a"), nil, 1)
	s.storage.commitBatch()
	r := s.replicas.GetReplica(1)
	r.history.Raise(1)
	s.views.publishView(r)
	reads := []meta.PointRead{{RangeID: 1, Key: []byte("a"), Timestamp: 1}, {RangeID: 1, Key: []byte("a"), Timestamp: 1}}
	if s.ReadPoints(reads, collectingWriter{&s.views, r}); !reads[0].IsAnswered || reads[1].IsAnswered {
		t.Errorf("the reads are %+v, expected an answer to the first only", reads)
	}
}
