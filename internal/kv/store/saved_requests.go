package store

import (
	"encoding/binary"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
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

func (st *storage) saveRequests(r *localReplica) {
	local, saved, retries := st.local, &r.savedRequests, &r.machine.Retries
	retries.ReleaseExpired(r.state.LastWrite)
	st.deleteSavedChunks(r, retries.GetStartOffset())
	offset, endOffset := retries.GetStartOffset(), retries.GetEndOffset()
	if count := len(saved.chunks); count > 0 {
		offset = saved.chunks[count-1].endOffset
	}
	if offset < endOffset {
		st.saveEncoded(makeRequestsKey(r.getRangeID(), r.state.LastWrite), func(buffer []byte) []byte { return r.machine.AppendRecords(buffer, offset) })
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

func (st *storage) deleteSavedChunks(r *localReplica, endOffset int) {
	saved := &r.savedRequests
	for len(saved.chunks) > 0 && saved.chunks[0].endOffset <= endOffset {
		st.local.deleteKey(makeRequestsKey(r.getRangeID(), saved.chunks[0].lastWrite))
		saved.chunks = slices.Delete(saved.chunks, 0, 1)
	}
}

// deleteSavedRequests precedes the replacement or the destruction of the machine.
func (st *storage) deleteSavedRequests(r *localReplica) {
	st.deleteSavedChunks(r, r.machine.Retries.GetEndOffset())
	if r.savedRequests.state != (replica.RequestState{}) {
		st.local.deleteKey(makeRequestsKey(r.getRangeID(), requestStateTimestamp))
	}
	r.savedRequests = savedRequests{}
}
