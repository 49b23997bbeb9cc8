package oracle

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

type row struct {
	key, value           string
	timestamp, expiresAt hlc.Timestamp
}

// ReadCall is one read of a client. It implements meta.RowWriter.
type ReadCall struct {
	model *Model
	read  meta.Read
	keys  []KeyIndex
	// lastCommit is the newest write to any of keys that had committed when the call began.
	lastCommit hlc.Timestamp
	rows       []row
	servedAt   hlc.Timestamp
}

// BeginRead registers a call.
func (m *Model) BeginRead(read meta.Read) *ReadCall {
	call := &ReadCall{model: m, read: read}
	for _, key := range read.Keys {
		call.keys = append(call.keys, getKeyIndex(key))
	}
	if read.IsScan {
		for key, end := m.ListKeys(read.Span); key < end; key++ {
			call.keys = append(call.keys, key)
		}
	}
	if read.IsReverse {
		slices.Reverse(call.keys)
	}
	for _, key := range call.keys {
		versions := m.keys[key].versions
		call.lastCommit = max(call.lastCommit, versions[len(versions)-1].timestamp)
	}
	return call
}

// WriteRow implements meta.RowWriter.
func (c *ReadCall) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	c.rows = append(c.rows, row{string(key), string(value), timestamp, expiresAt})
}

// VisitRows follows CheckResult, and returns the read's timestamp.
func (c *ReadCall) VisitRows(visit func(key []byte, version hlc.Timestamp)) hlc.Timestamp {
	for _, row := range c.rows {
		visit([]byte(row.key), row.timestamp)
	}
	return c.servedAt
}

// FindRangeKeys returns all keys of the process's replicas that hold a key of call.
func (c *ProcessChecker) FindRangeKeys(call *ReadCall) (rangeKeys KeySet) {
	for _, checked := range c.ranges {
		if slices.ContainsFunc(call.keys, func(key KeyIndex) bool { return checked.first <= key && key < checked.end }) {
			rangeKeys |= KeySet(1)<<checked.end - KeySet(1)<<checked.first
		}
	}
	return rangeKeys
}

// CheckResult checks that the rows are exactly the model's at one timestamp (P2, P5), and that no later write of rangeKeys,
// the result of FindRangeKeys at the start of the read, commits at or below it (P3).
// A strong read must see every write that committed before it began, which makes the commit a write's linearization point.
func (c *ReadCall) CheckResult(result meta.ReadResult, rangeKeys KeySet) {
	switch at := result.Timestamp; c.read.Mode {
	case meta.ReadStrong:
		Require(at >= c.lastCommit, "P5: a strong read of keys %v at %d misses the write at %d", c.keys, at, c.lastCommit)
	case meta.ReadExact:
		Require(at == c.read.Timestamp, "an exact read at %d is served at %d", c.read.Timestamp, at)
	case meta.ReadBounded:
		Require(at >= c.read.Timestamp, "a read bounded by %d is served at %d", c.read.Timestamp, at)
	}
	c.servedAt = result.Timestamp
	for key := range c.model.keys {
		if history := &c.model.keys[key]; rangeKeys&(1<<key) != 0 || slices.Contains(c.keys, KeyIndex(key)) {
			history.closed = max(history.closed, result.Timestamp)
		}
	}
	var expected []row
	var expectedResumeKey []byte
	for _, key := range c.keys {
		history := &c.model.keys[key]
		v := history.versions[history.findVersion(result.Timestamp)]
		if v.getVisibleTimestampAt(result.Timestamp) == 0 {
			continue
		}
		if c.read.IsScan && len(expected) == c.read.RowLimit {
			expectedResumeKey = key.GetKey()
			break
		}
		if c.read.Output == meta.OutputKeys {
			v.value = nil
		}
		expected = append(expected, row{key.String(), string(v.value), v.timestamp, v.expiresAt})
	}
	if c.read.Output == meta.OutputCount {
		Require(result.Count == len(expected), "P2: a count of keys %v at %d returns %d, expected %d", c.keys, result.Timestamp, result.Count, len(expected))
		expected = nil
	}
	if c.read.Output == meta.OutputGroups {
		c.checkGroups(expected, result.Timestamp)
		expected = c.rows
	}
	if !slices.Equal(c.rows, expected) || !bytes.Equal(result.ResumeKey, expectedResumeKey) {
		Fail("P2: a read of keys %v at %d returns %v and resume key %q, expected %v and %q",
			c.keys, result.Timestamp, c.rows, result.ResumeKey, expected, expectedResumeKey)
	}
}
