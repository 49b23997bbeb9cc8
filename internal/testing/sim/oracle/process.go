package oracle

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// KeySet has bit i set if it includes key i.
type KeySet uint64

// AllKeys includes every key.
const AllKeys = ^KeySet(0)

// ViewSource enumerates what a node's readers can see: each replica's range, closed timestamp and collection threshold.
type ViewSource interface {
	VisitReadableReplicas(visit func(info meta.RangeInfo, closed, threshold hlc.Timestamp))
	GetHistory() *history.Store
}

// ProcessChecker checks the invariant on all replicas of one process.
type ProcessChecker struct {
	model  *Model
	nodeID meta.NodeID
	keys   []keyState
	// ranges holds the replicas of the last check, in key order.
	ranges []checkedRange
	// readable is the set of keys that had a replica at the last check.
	readable  KeySet
	isStopped bool
	// attempts holds the unanswered ones.
	attempts []*WriteAttempt

	// The state of the check in progress.
	source          ViewSource
	visitView       func(info meta.RangeInfo, closed, threshold hlc.Timestamp)
	visitedCount    int
	visitedKeys     KeySet
	hasChangedRange bool
}

type keyState struct {
	closed, threshold hlc.Timestamp
	// The engine agrees with the model at all timestamps in [correctFrom, correctUntil),
	// provided that the model still has versionCount versions.
	correctFrom, correctUntil hlc.Timestamp
	versionCount              int
}

type checkedRange struct {
	info       meta.RangeInfo
	first, end KeyIndex
}

// NewProcessChecker returns the checker of a process that runs as nodeID.
func (m *Model) NewProcessChecker(nodeID meta.NodeID) *ProcessChecker {
	c := &ProcessChecker{model: m, nodeID: nodeID, keys: make([]keyState, len(m.keys))}
	c.visitView = c.checkView
	return c
}

// ObserveVersion checks a version that the process stores, and returns its key.
func (c *ProcessChecker) ObserveVersion(encodedKey []byte, stored history.Version) KeySet {
	return c.observeVersion(getKeyIndex(encodedKey), version{timestamp: stored.Timestamp, expiresAt: stored.ExpiresAt, isDelete: stored.IsTombstone, value: stored.Value})
}

func (c *ProcessChecker) observeVersion(key KeyIndex, v version) KeySet {
	if !c.isReplayOfDropped(key, v) {
		c.model.observeVersion(c.nodeID, key, v)
	}
	return 1 << key
}

// ObserveCommit notes that the engine's versions of some keys have changed.
func (c *ProcessChecker) ObserveCommit(changed KeySet) {
	for key := range c.keys {
		if changed&(1<<key) != 0 {
			c.keys[key].versionCount = 0
		}
	}
}

// CheckViews checks that every read that the process would serve now returns what the model does.
// Together with the check of each commit against the closed timestamps so far, that is the invariant.
// It costs O(keys), and reads the engine only for keys that have changed.
func (c *ProcessChecker) CheckViews(source ViewSource) {
	c.source, c.visitedCount, c.visitedKeys, c.hasChangedRange = source, 0, 0, false
	source.VisitReadableReplicas(c.visitView)
	c.ranges, c.readable = c.ranges[:c.visitedCount], c.visitedKeys
	if c.hasChangedRange {
		for _, attempt := range c.attempts {
			attempt.updateDescriptor()
		}
	}
}

func (c *ProcessChecker) checkView(info meta.RangeInfo, closed, threshold hlc.Timestamp) {
	if c.visitedCount == len(c.ranges) {
		c.ranges = append(c.ranges, checkedRange{})
	}
	checked := &c.ranges[c.visitedCount]
	c.visitedCount++
	if checked.info != info {
		checked.info, c.hasChangedRange = info, true
		checked.first, checked.end = c.model.ListKeys(info.Descriptor.Span)
		c.model.observeRange(info, checked.first, checked.end)
	}
	for key := checked.first; key < checked.end; key++ {
		if c.visitedKeys&(1<<key) != 0 {
			Fail("node %d has two replicas of key %s", c.nodeID, key)
		}
		c.visitedKeys |= 1 << key
		state := &c.keys[key]
		if closed != state.closed || threshold != state.threshold {
			c.checkTimestamps(key, closed, threshold)
		}
		isKnownCorrect := state.versionCount == len(c.model.keys[key].versions) && state.correctFrom <= threshold && closed < state.correctUntil
		if threshold <= closed && !isKnownCorrect {
			c.checkData(key)
		}
	}
}

func (c *ProcessChecker) checkTimestamps(key KeyIndex, closed, threshold hlc.Timestamp) {
	state, history := &c.keys[key], &c.model.keys[key]
	history.closed, history.highestClosed = max(history.closed, closed), max(history.highestClosed, history.closed, closed)
	switch {
	case closed < state.closed && c.readable&(1<<key) != 0:
		Fail("the closed timestamp of key %s on node %d falls from %d to %d", key, c.nodeID, state.closed, closed)
	case closed > c.model.getClockLimit():
		Fail("node %d closes %d for key %s, beyond the clock bound of every node", c.nodeID, closed, key)
	case threshold < history.emptiedAt:
		Fail("node %d serves key %s from %d, although its history before %d is lost", c.nodeID, key, threshold, history.emptiedAt)
	case threshold > history.emptiedAt && threshold.Add(c.model.retention) > history.highestClosed:
		Fail("node %d collects key %s up to %d, within the retention period before %d", c.nodeID, key, threshold, history.highestClosed)
	}
	state.closed, state.threshold = closed, threshold
	history.closedByNode[c.nodeID] = max(history.closedByNode[c.nodeID], closed)
}

// checkData finds the longest interval around the closed timestamp in which the engine agrees with the model.
func (c *ProcessChecker) checkData(key KeyIndex) {
	state, history := &c.keys[key], &c.model.keys[key]
	stored := c.listStoredVersions(key)
	if len(stored) > 0 {
		history.closedByNode[c.nodeID] = max(history.closedByNode[c.nodeID], stored[0])
	}
	state.versionCount, state.correctFrom, state.correctUntil = len(history.versions), 0, hlc.MaxTimestamp
	var visible hlc.Timestamp
	for i, expected := range history.versions {
		if last := len(stored) - 1; last >= 0 && stored[last] == expected.timestamp {
			visible, stored = expected.getVisibleTimestamp(), stored[:last]
		}
		if visible == expected.getVisibleTimestamp() {
			continue
		}
		if expected.timestamp > state.closed {
			state.correctUntil = expected.timestamp
			return
		}
		state.correctFrom = hlc.MaxTimestamp
		if i+1 < len(history.versions) {
			state.correctFrom = history.versions[i+1].timestamp
		}
		if expected.expiresAt != 0 && history.versions[history.findVersion(visible)].getVisibleTimestampAt(expected.expiresAt) == 0 {
			state.correctFrom = min(state.correctFrom, expected.expiresAt)
		}
		if state.correctFrom > state.threshold {
			Fail("invariant: node %d serves key %s from %d to %d, and shows version %d in place of the write at %d",
				c.nodeID, key, state.threshold, state.closed, visible, expected.timestamp)
		}
	}
}

// listStoredVersions returns timestamps in descending order, after checking their values.
func (c *ProcessChecker) listStoredVersions(key KeyIndex) (timestamps []hlc.Timestamp) {
	cursor, err := c.source.GetHistory().GetReader().OpenCursor(meta.Span{})
	if err != nil {
		panic(err)
	}
	for cursor.SeekVersion(key.GetKey(), hlc.MaxTimestamp); cursor.IsValid; cursor.MoveToNextVersion() {
		timestamps = append(timestamps, cursor.Timestamp)
		expected := c.model.keys[key].versions[c.model.keys[key].findVersion(cursor.Timestamp)]
		if expected.timestamp == cursor.Timestamp && (expected.isDelete != cursor.IsTombstone || expected.expiresAt != cursor.ExpiresAt || !bytes.Equal(expected.value, cursor.Value)) {
			Fail("node %d holds %+v for key %s, expected %+v", c.nodeID, cursor.Version, key, expected)
		}
	}
	Require(cursor.Close() == nil, "node %d cannot read key %s: %v", c.nodeID, key, cursor.Err())
	return timestamps
}
