package localstate

import (
	"encoding/binary"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// requestStateTimestamp is in the key of the chunk that holds only the replica.RequestState, which therefore loads last.
const requestStateTimestamp = hlc.MaxTimestamp

func makeRequestsKey(rangeID meta.RangeID, last hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(makeRangeKey(keyRequests, rangeID), uint64(last))
}

// SavedRequests tracks what the engine holds of a machine's RetryRecords, RequestState and Transactions.
// Each save adds only the records that are new and unexpired.
type SavedRequests struct {
	// chunks is in log order.
	chunks          []savedChunk
	state           replica.RequestState
	hasTransactions bool
}

type savedChunk struct {
	lastWrite hlc.Timestamp
	endOffset int
}

// HasChunks reports whether any retry record is saved.
func (s *SavedRequests) HasChunks() bool { return len(s.chunks) > 0 }

// PrefetchChunks prefetches what SaveRequests reads.
func (s *SavedRequests) PrefetchChunks(batch *prefetch.Batch) { prefetch.AddSlice(batch, s.chunks) }

// SaveRequests brings what is saved up to date with machine, whose expired retry records it releases. It uses the format of version.
func (s *Store) SaveRequests(machine *replica.Machine, saved *SavedRequests, version clusterversion.Version) {
	rangeID, lastWrite, retries := machine.State.Descriptor.RangeID, machine.State.LastWrite, &machine.Retries
	retries.ReleaseExpired(lastWrite)
	s.deleteChunks(rangeID, saved, retries.GetStartOffset())
	offset, endOffset := retries.GetStartOffset(), retries.GetEndOffset()
	if count := len(saved.chunks); count > 0 {
		offset = saved.chunks[count-1].endOffset
	}
	if offset < endOffset {
		// The decision of a transaction can add a record without raising the last write. The new chunk then replaces the last.
		if count := len(saved.chunks); count > 0 && saved.chunks[count-1].lastWrite == lastWrite {
			if saved.chunks, offset = saved.chunks[:count-1], 0; count > 1 {
				offset = saved.chunks[count-2].endOffset
			}
		}
		s.saveEncoded(makeRequestsKey(rangeID, lastWrite), func(buffer []byte) []byte { return machine.AppendRecords(buffer, offset) })
		saved.chunks = append(saved.chunks, savedChunk{lastWrite: lastWrite, endOffset: endOffset})
	}
	s.saveTransactions(rangeID, machine.Transactions, saved, version)
	if saved.state != machine.Requests {
		saved.state = machine.Requests
		if key := makeRequestsKey(rangeID, requestStateTimestamp); saved.state == (replica.RequestState{}) {
			s.deleteKey(key)
		} else {
			s.setValue(key, machine.AppendRecords(nil, endOffset))
		}
	}
}

func (s *Store) saveTransactions(rangeID meta.RangeID, transactions *replica.Transactions, saved *SavedRequests, version clusterversion.Version) {
	if transactions != nil {
		s.saveEncoded(makeRangeKey(keyTransactions, rangeID), func(buffer []byte) []byte { return transactions.AppendTo(buffer, version) })
	} else if saved.hasTransactions {
		s.deleteKey(makeRangeKey(keyTransactions, rangeID))
	}
	saved.hasTransactions = transactions != nil
}

func (d Destination) loadTransactions(_, value []byte) (err error) {
	d.Requests.hasTransactions = true
	d.Machine.Transactions, err = replica.DecodeTransactions(value)
	return err
}

func (s *Store) deleteChunks(rangeID meta.RangeID, saved *SavedRequests, endOffset int) {
	for len(saved.chunks) > 0 && saved.chunks[0].endOffset <= endOffset {
		s.deleteKey(makeRequestsKey(rangeID, saved.chunks[0].lastWrite))
		saved.chunks = slices.Delete(saved.chunks, 0, 1)
	}
}

// DeleteRequests precedes the replacement or the destruction of the machine.
func (s *Store) DeleteRequests(machine *replica.Machine, saved *SavedRequests) {
	rangeID := machine.State.Descriptor.RangeID
	s.deleteChunks(rangeID, saved, machine.Retries.GetEndOffset())
	if saved.state != (replica.RequestState{}) {
		s.deleteKey(makeRequestsKey(rangeID, requestStateTimestamp))
	}
	s.saveTransactions(rangeID, nil, saved, clusterversion.Oldest)
	*saved = SavedRequests{}
}

func (d Destination) loadRequests(keySuffix, value []byte) error {
	err := d.Machine.LoadRecords(value)
	if lastWrite := hlc.Timestamp(binary.BigEndian.Uint64(keySuffix)); lastWrite == requestStateTimestamp {
		d.Requests.state = d.Machine.Requests
	} else {
		d.Requests.chunks = append(d.Requests.chunks, savedChunk{lastWrite: lastWrite, endOffset: d.Machine.Retries.GetEndOffset()})
	}
	return err
}
