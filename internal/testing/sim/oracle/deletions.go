package oracle

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// getVisibleTimestampAt is getVisibleTimestamp for a read at the timestamp at, where the version may have expired.
func (v version) getVisibleTimestampAt(at hlc.Timestamp) hlc.Timestamp {
	if v.expiresAt != 0 && at >= v.expiresAt {
		return 0
	}
	return v.getVisibleTimestamp()
}

// listVisibleTimestamps returns what a read of key can have seen since its version at startIndex was current.
func (m *Model) listVisibleTimestamps(key KeyIndex, startIndex int) (timestamps []hlc.Timestamp) {
	versions := m.keys[key].versions[startIndex:]
	for i, v := range versions {
		replacedAt := m.getClockLimit()
		if i+1 < len(versions) {
			replacedAt = versions[i+1].timestamp
		}
		timestamps = append(timestamps, v.getVisibleTimestamp(), v.getVisibleTimestampAt(replacedAt))
	}
	return timestamps
}

// computeExpiry returns that of the call's version, if it commits at timestamp over previous.
func (c *WriteCall) computeExpiry(timestamp hlc.Timestamp, previous version) hlc.Timestamp {
	switch {
	case c.write.TTL != 0:
		return timestamp.Add(c.write.TTL)
	case c.write.IsIncrement && previous.getVisibleTimestampAt(timestamp) != 0:
		return previous.expiresAt
	}
	return 0
}

// CanDeleteSpan is CanWriteWithoutValue for all keys of span.
func (m *Model) CanDeleteSpan(span meta.Span) bool {
	for key, end := m.ListKeys(span); key < end; key++ {
		if !m.CanWriteWithoutValue(key) {
			return false
		}
	}
	return true
}

// beginRangeDelete registers a delete of each further key in the span of first.
func (m *Model) beginRangeDelete(first *WriteCall) {
	calls := []*WriteCall{first}
	_, end := m.ListKeys(meta.Span{Start: first.write.Key, End: first.write.EndKey})
	for key := first.key + 1; key < end; key++ {
		calls = append(calls, m.BeginWrite(meta.Write{Key: key.GetKey(), IsDelete: true}))
	}
	for _, call := range calls {
		call.rangeDeletes = calls
	}
}

func (c *WriteCall) listRangeDeleteKeys() (keys KeySet) {
	for _, call := range c.rangeDeletes {
		keys |= 1 << call.key
	}
	return keys
}

// ObserveRangeTombstone is ObserveVersion for a tombstone of each key in the span.
func (c *ProcessChecker) ObserveRangeTombstone(stored history.RangeTombstone) (changed KeySet) {
	first, end := c.model.ListKeys(stored.Span)
	for key := first; key < end; key++ {
		changed |= c.observeVersion(key, version{timestamp: stored.Timestamp, isDelete: true, rangeDeleteKeys: 1<<end - 1<<first})
	}
	return changed
}
