package oracle

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// RealTimeCall checks a call of several reads that claims a timestamp for "now": a transaction that commits nothing, or the start of a watch.
type RealTimeCall struct {
	model *Model
	// lastCommits has each key's newest write that had committed when the call began.
	lastCommits []hlc.Timestamp
}

// BeginRealTimeCall registers a call.
func (m *Model) BeginRealTimeCall() *RealTimeCall {
	call := &RealTimeCall{model: m}
	for i := range m.keys {
		versions := m.keys[i].versions
		call.lastCommits = append(call.lastCommits, versions[len(versions)-1].timestamp)
	}
	return call
}

// checkTimestamp requires that at is between the writes of key before the call and those after it.
func (c *RealTimeCall) checkTimestamp(subject string, key KeyIndex, at hlc.Timestamp) {
	Require(at >= c.lastCommits[key], "real-time order: %s at %d misses the earlier write of key %s at %d", subject, at, key, c.lastCommits[key])
	Require(at <= c.model.keys[key].closed, "real-time order: %s at %d ends while a write of key %s can commit below it", subject, at, key)
}

// CheckTransactionRead checks one key of a transaction that has returned at. version is that of the row that it saw, or zero.
func (c *RealTimeCall) CheckTransactionRead(key []byte, version, at hlc.Timestamp) {
	index := getKeyIndex(key)
	c.checkTimestamp("a transaction", index, at)
	expected := c.model.keys[index].getVersionAt(at)
	Require(version == expected, "a transaction at %d has seen version %d of key %s, expected %d", at, version, index, expected)
}

// CheckWatchStart checks the first resolved timestamp of a watch from now.
func (c *RealTimeCall) CheckWatchStart(span meta.Span, at hlc.Timestamp) {
	for key, end := c.model.ListKeys(span); key < end; key++ {
		c.checkTimestamp("the start of a watch", key, at)
	}
}
