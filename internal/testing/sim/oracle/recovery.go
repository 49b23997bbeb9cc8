package oracle

import (
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// DecidedPart is a prepared part that a recovery decides.
type DecidedPart struct {
	Call   *TransactionCall
	Writes []meta.Mutation
	// CommitTimestamp is zero if the part is aborted.
	PreparedAt, CommitTimestamp hlc.Timestamp
}

// findDecision reports what decided does to the part that has written v. Both results are false if that part is not among them.
func findDecision(decided []DecidedPart, v version) (isCommitted, isAborted bool) {
	for _, part := range decided {
		hasKey := func(write meta.Mutation) bool { return getKeyIndex(write.Key) == v.call.key }
		if v.call != nil && part.Call == v.call.transaction && part.PreparedAt <= v.timestamp && slices.ContainsFunc(part.Writes, hasKey) {
			isCommitted, isAborted = isCommitted || part.CommitTimestamp == v.timestamp, isAborted || part.CommitTimestamp == 0
		}
	}
	return isCommitted, isAborted
}

// RecoverSpan drops the writes above completeThrough, which a recovery from a minority has given up, and returns their number.
// The other checks then demand that all earlier writes are present, that no dropped or refused write appears,
// and that new writes are above every timestamp that a lost node has closed.
// decided has the prepared parts of span that the recovery decides. An aborted part's own write is not counted.
func (m *Model) RecoverSpan(span meta.Span, completeThrough hlc.Timestamp, decided []DecidedPart) (droppedCount int) {
	for key, end := m.ListKeys(span); key < end; key++ {
		history := &m.keys[key]
		history.versions = slices.DeleteFunc(history.versions, func(v version) bool {
			isCommitted, isAborted := findDecision(decided, v)
			if isCommitted || !isAborted && v.timestamp <= completeThrough {
				return false
			}
			if history.dropped = append(history.dropped, v.timestamp); !isAborted {
				droppedCount++
			}
			return true
		})
		history.recomputeAdditions(1)
	}
	return droppedCount
}

// DropPromisesAbove gives up the closed timestamps above writeLowerBound. They rest on expirations
// that were lost with the disks of the system group's majority.
func (m *Model) DropPromisesAbove(writeLowerBound hlc.Timestamp) (hasDropped bool) {
	for i := range m.keys {
		m.keys[i].validatedThrough = min(m.keys[i].validatedThrough, writeLowerBound)
		if history := &m.keys[i]; history.closed > writeLowerBound {
			history.closed, hasDropped = writeLowerBound, true
		}
	}
	return hasDropped
}

// ObserveRestore lets a restore from copies commit the attempts that were in flight when the copies were taken, at timestamps between
// completeThrough and writeLowerBound.
func (m *Model) ObserveRestore(completeThrough, writeLowerBound hlc.Timestamp) {
	m.DropPromisesAbove(completeThrough)
	m.restoredAbove, m.restoredThrough = completeThrough, writeLowerBound
}

func (m *Model) isFromRestoredLog(timestamp hlc.Timestamp) bool {
	return m.restoredAbove < timestamp && timestamp <= m.restoredThrough
}

// RestoredRefusal begins the violation of a known issue; see journal/bugs/restore-commits-refused-write.md.
const RestoredRefusal = "a restore from copies commits an attempt that the original cluster has refused"

// checkRestoredCommit only names the cause of a violation that the general checks would report too.
// committedAt and isRefused are the earlier outcome of the call that commits at timestamp.
// The caller has checked that the restore has dropped the commit at committedAt, because keeping both commits is no known issue.
func (m *Model) checkRestoredCommit(timestamp, committedAt hlc.Timestamp, isRefused bool) {
	if m.isFromRestoredLog(timestamp) && (isRefused || committedAt != 0 && committedAt != timestamp) {
		Fail("%s: it commits at %d, after a final error (%t) or a commit at %d", RestoredRefusal, timestamp, isRefused, committedAt)
	}
}

// NewStoppedChecker returns the checker of a node that has no readers. It may replay a dropped write, and then delete it.
func (m *Model) NewStoppedChecker(nodeID meta.NodeID) *ProcessChecker {
	c := m.NewProcessChecker(nodeID)
	c.isStopped = true
	return c
}

func (c *ProcessChecker) isReplayOfDropped(key KeyIndex, v version) bool {
	return c.isStopped && slices.Contains(c.model.keys[key].dropped, v.timestamp)
}

// EmptySpan drops all writes of a span that has no surviving replica, which refuses reads below threshold from now on.
func (m *Model) EmptySpan(span meta.Span, threshold hlc.Timestamp) {
	m.RecoverSpan(span, 0, nil)
	for key, end := m.ListKeys(span); key < end; key++ {
		history := &m.keys[key]
		Require(threshold >= history.closed, "key %s restarts empty at %d, where it has been served up to %d", key, threshold, history.closed)
		history.emptiedAt = threshold
	}
}

// WasEmptiedAt reports whether threshold is that of the last EmptySpan for the first key of span, if it has one.
func (m *Model) WasEmptiedAt(span meta.Span, threshold hlc.Timestamp) bool {
	key, end := m.ListKeys(span)
	return key == end || m.keys[key].emptiedAt == threshold
}

// findRestoredCall returns the last call without a value that explains v and is not in the history, if v is from a restored log.
// The original cluster may have decided that call, and begun later ones.
func (m *Model) findRestoredCall(key KeyIndex, v version) *WriteCall {
	if !m.isFromRestoredLog(v.timestamp) {
		return nil
	}
	history := &m.keys[key]
	var base int64
	if previous := history.versions[history.findVersion(v.timestamp)]; previous.getVisibleTimestampAt(v.timestamp) != 0 {
		base, _ = strconv.ParseInt(string(previous.value), 10, 64) // checkIncrement refuses any other value.
	}
	for call := history.valuelessCall; call != nil; call = call.previousValueless {
		expected := ""
		if call.write.IsIncrement {
			expected = strconv.FormatInt(base+call.write.Delta, 10)
		}
		isSameKind := call.write.IsDelete == v.isDelete && call.listRangeDeleteKeys() == v.rangeDeleteKeys
		if isSameKind && string(v.value) == expected && !call.IsInHistory() {
			return call
		}
	}
	return nil
}
