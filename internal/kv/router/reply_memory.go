package router

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// A gateway reserves the memory of a reply before it reads the rows, by the size of the caller's last reply. Reads that
// took their memory row by row would each get a part of what they need, and nearly all would fail late (journal/reply-memory.md).

const (
	// replyCopyCount times the size of the rows holds their buffers, and then their encoding.
	replyCopyCount = 2
	// itemOverheadBytes is about what a row takes besides its key and value, as an Item or encoded.
	itemOverheadBytes = 64
	// minPageBytes of rows fit into budget.GuaranteedBytes.
	minPageBytes = budget.GuaranteedBytes / 4
	// maxUnreservedBytes is the largest expected reply that is read without a reservation.
	maxUnreservedBytes = 128 << 10
	// replyMemoryTimeout lets a burst of large gets take turns.
	replyMemoryTimeout = 200 * time.Millisecond
)

// replyMemory is the memory of one reply to a gateway's caller. Without a caller, its methods have no effect.
type replyMemory struct {
	caller *budget.Reservation
	kind   budget.ReplyKind
	// rowCount is the number of requested rows, and rowBytes the expected size of each.
	rowCount, rowBytes int
}

// beginReply must be followed by endReply, unless it fails.
func (m *multiRead) beginReply(kind budget.ReplyKind, rowCount int) (replyMemory, *Error) {
	caller, hasCaller := m.memory.(*budget.Reservation)
	if !hasCaller {
		return replyMemory{}, nil
	}
	if m.plan.needsLeaseholder() && !caller.MarkWaiting() {
		return replyMemory{}, budget.ErrExhausted
	}
	// A large read waits for its node before it takes memory, so a queue of them shortens no page.
	// It yields in that turn. The other callers then wait in the node's scheduler, and not in the runtime's, ahead of small reads and heartbeats.
	if rowCount > dataprotocol.MaxSmallReadRows {
		var operation connection.Operation
		m.describeOperation(&operation)
		description := operation.DescribeAt(m.client.time.ReadMonotonic())
		description.IsNewRequest = !m.hasGeneration // Only a cursor has set it so far.
		if err := m.client.gateway.Local.RunInTurn(caller, &description, runtime.Gosched); err != nil {
			return replyMemory{}, err
		}
	}
	return replyMemory{caller: caller, kind: kind, rowCount: rowCount, rowBytes: caller.BeginRead(kind)}, nil
}

// getExpectedBytes returns at most a page, which bounds the cost of a wrong estimate. A larger get reserves the rest as it arrives.
func (r *replyMemory) getExpectedBytes() int { return min(r.rowCount*r.rowBytes, maxPageBytes) }

// reservePage returns the byte limit of a scan's page, which is lower if the caller lacks the memory for the expected one.
func (r *replyMemory) reservePage() int {
	if r.caller == nil {
		return maxPageBytes
	}
	byteCount := r.getExpectedBytes()
	if byteCount <= maxUnreservedBytes || r.caller.ReserveOptionalSpare(replyCopyCount*byteCount) {
		// The limit also bounds the rows that a burst of scans reads in vain, if all their estimates are too low.
		return min(max(replyCopyCount*byteCount, maxUnreservedBytes, r.caller.GetBytesPerScan()), maxPageBytes)
	}
	for byteCount /= 2; byteCount > minPageBytes; byteCount /= 2 {
		if r.caller.ReserveOptionalSpare(replyCopyCount * byteCount) {
			return byteCount
		}
	}
	return minPageBytes
}

// reserveKeys precedes a get, whose reply cannot be shortened. It refuses one only by the size of a row of its own,
// because a connection can carry both large and small gets.
func (m *multiRead) reserveKeys(reply *replyMemory, keys [][]byte, options *ReadOptions) *Error {
	if byteCount := reply.getExpectedBytes(); byteCount <= maxUnreservedBytes || reply.caller.ReserveOptionalSpare(replyCopyCount*byteCount) {
		return nil
	}
	sample, err := m.client.Get(m.ctx, keys[rand.N(len(keys))], *options)
	if requestErr, isRequestError := errors.AsType[*Error](err); isRequestError {
		return requestErr
	}
	reply.rowBytes = len(sample.Key) + len(sample.Value)
	if byteCount := reply.getExpectedBytes(); byteCount > maxUnreservedBytes && !reply.caller.ReserveSpare(m.ctx, replyCopyCount*byteCount, replyMemoryTimeout) {
		return budget.ErrExhausted
	}
	return nil
}

// endReply leaves the caller the memory to encode result, whose keys and values have byteCount bytes.
func (r *replyMemory) endReply(result *ReadResult, byteCount int, err *Error) {
	switch {
	case r.caller == nil:
	case err == nil:
		if byteCount += itemOverheadBytes * len(result.Items); result.Cursor != "" && len(result.Items) > 0 {
			r.rowCount = len(result.Items)
		}
		r.caller.EndRead(r.kind, byteCount/r.rowCount+1, replyCopyCount*byteCount)
	case isMemoryExhausted(err):
		r.caller.EndRead(r.kind, meta.MaxValueBytes, 0)
	default:
		r.caller.EndRead(r.kind, 0, 0)
	}
}

// isMemoryExhausted reports whether cause is budget.ErrExhausted, of this node or of a replica.
func isMemoryExhausted(cause *Error) bool { return cause.Message == budget.ErrExhausted.Message }
