package oracle

import (
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// WriteCall is one write of a client, with all its attempts.
type WriteCall struct {
	// previousValueless is the key's last call without a value before this one, if this one has none either.
	previousValueless *WriteCall

	model *Model
	key   KeyIndex
	write meta.Write
	// startIndex is the key's current version when the call began.
	startIndex int
	// acknowledgedAt is that of the key when the call began.
	acknowledgedAt hlc.Timestamp
	// attemptCount is the number of its attempts that nodes have received.
	attemptCount int
	// committedAt is zero until the write commits.
	committedAt hlc.Timestamp
	isRefused   bool
	// transaction is nil for a write of its own. sum is the value that an increment has stored.
	transaction *TransactionCall
	sum         int64
	// repeatCount is the number of equal increments that follow.
	repeatCount int
	// rangeDeletes is nil, or has a call for each key of the deleted interval to which this one belongs.
	rangeDeletes []*WriteCall
}

// CanWriteWithoutValue reports whether a delete or an empty value may be written to key.
// Versions are matched to calls by value, so each key has at most one undecided call without a value.
func (m *Model) CanWriteWithoutValue(key KeyIndex) bool {
	call := m.keys[key].valuelessCall
	return call == nil || call.committedAt != 0 || call.isRefused
}

// GetLastCommit returns the highest commit timestamp so far, which a client may have been told.
func (m *Model) GetLastCommit() (last hlc.Timestamp) {
	for i := range m.keys {
		versions := m.keys[i].versions
		last = max(last, versions[len(versions)-1].timestamp)
	}
	return last
}

// BeginWrite registers a call. A value that is not empty must be unique.
func (m *Model) BeginWrite(write meta.Write) *WriteCall {
	key := getKeyIndex(write.Key)
	call := &WriteCall{model: m, key: key, write: write, startIndex: len(m.keys[key].versions) - 1, acknowledgedAt: m.keys[key].acknowledgedAt}
	if len(write.Value) == 0 {
		m.keys[key].valuelessCall, call.previousValueless = call, m.keys[key].valuelessCall
	} else {
		m.callsByValue[string(write.Value)] = call
	}
	if write.IsRangeDelete {
		m.beginRangeDelete(call)
	}
	return call
}

func (c *WriteCall) recordCommit(timestamp hlc.Timestamp, previous version) {
	write := &c.write
	if !c.IsInHistory() {
		c.model.checkRestoredCommit(timestamp, c.committedAt, c.isRefused)
	}
	Require(c.committedAt == 0, "P5: the write of %q to key %s commits twice, at %d and %d", write.Value, c.key, c.committedAt, timestamp)
	Require(!c.isRefused, "the write of %q to key %s commits at %d after it was refused", write.Value, c.key, timestamp)
	Require(timestamp >= write.MinTimestamp && (write.MaxTimestamp == 0 || timestamp <= write.MaxTimestamp),
		"a write to key %s commits at %d, outside [%d, %d]", c.key, timestamp, write.MinTimestamp, write.MaxTimestamp)
	Require(timestamp > write.PreviousCommit,
		"a write to key %s commits at %d, not above its sender's acknowledged write at %d", c.key, timestamp, write.PreviousCommit)
	Require(!write.HasCondition || write.IfTimestamp == previous.getVisibleTimestampAt(timestamp),
		"a write to key %s with if_timestamp %d commits over version %d", c.key, write.IfTimestamp, previous.getVisibleTimestampAt(timestamp))
	c.committedAt = timestamp
}

// IsInHistory reports whether the write has committed, and no recovery has dropped it.
func (c *WriteCall) IsInHistory() bool {
	history := &c.model.keys[c.key]
	return c.committedAt != 0 && history.versions[history.findVersion(c.committedAt)].timestamp == c.committedAt
}

func (c *WriteCall) isAppliedOnMajority(descriptor *meta.Descriptor) bool {
	// A joint configuration is two configurations, each of which lacks one of the voters, unless a sole voter is joined by all others.
	omissions := []func(meta.ReplicaID) bool{
		func(id meta.ReplicaID) bool { return id == descriptor.Incoming },
		func(id meta.ReplicaID) bool { return id == descriptor.Outgoing },
	}
	if soleVoter := descriptor.Incoming; soleVoter != 0 && soleVoter == descriptor.Outgoing {
		omissions[0], omissions[1] = func(id meta.ReplicaID) bool { return id != soleVoter }, func(meta.ReplicaID) bool { return false }
	}
	for _, isOmitted := range omissions {
		appliedCount, voterCount := 0, 0
		for _, member := range descriptor.Replicas {
			if !member.IsVoter() || isOmitted(member.ID) {
				continue
			}
			if voterCount++; c.model.keys[c.key].closedByNode[member.NodeID] >= c.committedAt {
				appliedCount++
			}
		}
		if 2*appliedCount <= voterCount {
			return false
		}
	}
	return c.committedAt != 0
}

// CheckFinalError checks the final error of a call, after which the write must never commit.
func (c *WriteCall) CheckFinalError(requestErr *meta.Error) {
	Require(c.committedAt == 0, "the write of %q to key %s committed at %d, and is refused with %v", c.write.Value, c.key, c.committedAt, requestErr)
	c.isRefused = true
	for _, call := range c.rangeDeletes {
		call.isRefused = true
	}
	if requestErr.Code == meta.CodeConditionFailed && c.write.IsRangeDelete {
		hasMerged := c.attemptCount > 1 && len(requestErr.Key) == 0 && requestErr.Message == meta.NewMergedSpanError().Message
		Require(hasMerged || string(requestErr.Key) > string(c.write.Key) && meta.Span{End: c.write.EndKey}.EndsAfter(requestErr.Key),
			"the deletion of [%q, %q) is refused for a range that ends at %q", c.write.Key, c.write.EndKey, requestErr.Key)
	} else if requestErr.Code == meta.CodeConditionFailed {
		wasCurrent := slices.Contains(c.model.listVisibleTimestamps(c.key, c.startIndex), requestErr.Timestamp)
		_, parseErr := strconv.ParseInt(string(c.model.keys[c.key].versions[c.model.keys[c.key].findVersion(requestErr.Timestamp)].value), 10, 64)
		Require(wasCurrent && requestErr.Timestamp != c.write.IfTimestamp && (!c.write.IsIncrement || parseErr != nil),
			"if_timestamp %d of key %s fails on version %d, which never contradicted it during the call", c.write.IfTimestamp, c.key, requestErr.Timestamp)
	}
}
