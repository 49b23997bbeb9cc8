package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// requestStateTimestamp is in the key of the chunk that holds only the replica.RequestState, which therefore loads last.
const requestStateTimestamp = hlc.MaxTimestamp

func makeRequestsKey(rangeID meta.RangeID, last hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(makeRangeKey(keyRequests, rangeID), uint64(last))
}

// savedRequests tracks what the engine holds of a machine's RetryRecords and RequestState.
// Each save adds only the records that are new and unexpired.
type savedRequests struct {
	// chunks is in log order.
	chunks []savedChunk
	state  replica.RequestState
}

type savedChunk struct {
	lastWrite hlc.Timestamp
	endOffset int
}

func (r *localReplica) saveRequests() {
	local, saved, retries := r.store.local, &r.savedRequests, &r.machine.Retries
	retries.ReleaseExpired(r.state.LastWrite)
	r.deleteSavedChunks(retries.GetStartOffset())
	offset, endOffset := retries.GetStartOffset(), retries.GetEndOffset()
	if count := len(saved.chunks); count > 0 {
		offset = saved.chunks[count-1].endOffset
	}
	if offset < endOffset {
		r.store.saveEncoded(makeRequestsKey(r.getRangeID(), r.state.LastWrite), func(buffer []byte) []byte { return r.machine.AppendRecords(buffer, offset) })
		saved.chunks = append(saved.chunks, savedChunk{lastWrite: r.state.LastWrite, endOffset: endOffset})
	}
	if saved.state != r.machine.Requests {
		saved.state = r.machine.Requests
		if key := makeRequestsKey(r.getRangeID(), requestStateTimestamp); saved.state == (replica.RequestState{}) {
			local.deleteKey(key)
		} else {
			local.setValue(key, r.machine.AppendRecords(nil, endOffset))
		}
	}
}

func (r *localReplica) deleteSavedChunks(endOffset int) {
	saved := &r.savedRequests
	for len(saved.chunks) > 0 && saved.chunks[0].endOffset <= endOffset {
		r.store.local.deleteKey(makeRequestsKey(r.getRangeID(), saved.chunks[0].lastWrite))
		saved.chunks = slices.Delete(saved.chunks, 0, 1)
	}
}

// deleteSavedRequests precedes the replacement or the destruction of the machine.
func (r *localReplica) deleteSavedRequests() {
	r.deleteSavedChunks(r.machine.Retries.GetEndOffset())
	if r.savedRequests.state != (replica.RequestState{}) {
		r.store.local.deleteKey(makeRequestsKey(r.getRangeID(), requestStateTimestamp))
	}
	r.savedRequests = savedRequests{}
}

func (s *Store) loadRequests(key, value []byte) error {
	if len(key) != len(makeRequestsKey(0, 0)) {
		return wire.ErrMalformed
	}
	rangeID, lastWrite := meta.RangeID(binary.BigEndian.Uint64(key[1:])), hlc.Timestamp(binary.BigEndian.Uint64(key[9:]))
	r := s.replicas.getReplica(rangeID)
	if r == nil {
		return fmt.Errorf("range %d has no replica", rangeID)
	}
	err := r.machine.LoadRecords(value)
	if saved := &r.savedRequests; lastWrite == requestStateTimestamp {
		saved.state = r.machine.Requests
	} else {
		saved.chunks = append(saved.chunks, savedChunk{lastWrite: lastWrite, endOffset: r.machine.Retries.GetEndOffset()})
	}
	return err
}
