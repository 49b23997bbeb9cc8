package oracle

import (
	"bytes"
	"math/big"
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Transactions that share the lock of a key are acknowledged in any order, so the model may learn of a version after a later one.
// Nodes must still store the versions of a key in order.

// additionKey identifies an addition of a transaction, whose delta must be unique.
type additionKey struct {
	key   KeyIndex
	delta int64
}

// AllowSharing records what a coordinator of the call asks for.
func (c *TransactionCall) AllowSharing(sharing meta.LockSharing) { c.sharing = max(c.sharing, sharing) }

// mayShareKey reports whether the call belongs to a transaction that asks for a shared lock, and neither reads nor checks its key.
func (c *WriteCall) mayShareKey() bool {
	if c == nil || c.transaction == nil || c.transaction.sharing == meta.SharingNone {
		return false
	}
	if !c.write.IsIncrement && c.transaction.sharing != meta.SharingAllWrites {
		return false
	}
	isOwnKey := func(check meta.Check) bool { return getKeyIndex(check.Key) == c.key }
	return !slices.Contains(c.transaction.listReadKeys(), c.key) && !slices.ContainsFunc(c.transaction.whole.Checks, isOwnKey)
}

// checkInsertion checks that the model may learn of the version of call at timestamp after the versions in later.
func (c *WriteCall) checkInsertion(nodeID meta.NodeID, timestamp hlc.Timestamp, later []version) {
	for _, v := range later {
		isShared := c.mayShareKey() && v.call.mayShareKey() && c.write.IsIncrement == v.call.write.IsIncrement
		// The rebuild of a recovery may still apply earlier writes from an unapplied log.
		isPlanned := v.call != nil && v.call.transaction != nil && v.call.transaction.wasUnknownToPlan
		Require(!v.isStored && (isShared || isPlanned),
			"node %d commits a write to key %s at %d, below the previous write at %d", nodeID, c.key, timestamp, v.timestamp)
		Require(isPlanned || v.timestamp > c.acknowledgedAt,
			"P5: node %d commits a write to key %s at %d, below the write at %d that was acknowledged before its call", nodeID, c.key, timestamp, v.timestamp)
	}
}

// CheckAcknowledgement is CheckCommit for the result that the client receives. Additions commute, so only puts and deletes order later calls.
func (c *TransactionCall) CheckAcknowledgement(timestamp hlc.Timestamp) {
	c.CheckCommit(0, timestamp)
	for _, call := range c.writes {
		if history := &c.model.keys[call.key]; !call.write.IsIncrement {
			history.acknowledgedAt = max(history.acknowledgedAt, timestamp)
		}
	}
}

// computeSum returns the value that adding delta to v at timestamp gives, or false if that must fail.
func (v version) computeSum(delta int64, timestamp hlc.Timestamp) (sum int64, isValid bool) {
	if v.getVisibleTimestampAt(timestamp) == 0 {
		return delta, true
	}
	base, err := strconv.ParseInt(string(v.value), 10, 64)
	exact := new(big.Int).Add(big.NewInt(base), big.NewInt(delta))
	return exact.Int64(), err == nil && exact.IsInt64()
}

// recomputeAdditions derives the versions that the additions of transactions write, from firstIndex on, from their predecessors.
func (h *keyHistory) recomputeAdditions(firstIndex int) {
	for i := firstIndex; i < len(h.versions); i++ {
		v, previous := &h.versions[i], h.versions[i-1]
		if call := v.call; call != nil && call.transaction != nil && call.write.IsIncrement {
			sum, isValid := previous.computeSum(call.write.Delta, v.timestamp)
			Require(isValid, "the transaction %v adds %d to %q in key %s", call.transaction, call.write.Delta, previous.value, call.key)
			v.value, v.expiresAt = strconv.AppendInt(nil, sum, 10), call.computeExpiry(v.timestamp, previous)
		}
	}
}

// findAddition returns the addition of a transaction that explains the stored version v, or nil.
func (m *Model) findAddition(key KeyIndex, v version) *WriteCall {
	history := &m.keys[key]
	sum, err := strconv.ParseInt(string(v.value), 10, 64)
	base, isValid := history.versions[history.findVersion(v.timestamp)].computeSum(0, v.timestamp)
	if err != nil || !isValid {
		return nil
	}
	return m.additions[additionKey{key, sum - base}]
}

// findPut returns the call that puts the value of v, or nil. An increment can restore the value of a put that has committed.
func (m *Model) findPut(v version) *WriteCall {
	call := m.callsByValue[string(v.value)]
	if _, err := strconv.ParseInt(string(v.value), 10, 64); err == nil && call != nil && call.IsInHistory() {
		return nil
	}
	return call
}

// couldRefuseAddition reports whether the transaction adds to key, and key has had a value during the call with which that must fail.
func (c *TransactionCall) couldRefuseAddition(key KeyIndex) bool {
	return slices.ContainsFunc(c.whole.Writes, func(write meta.Mutation) bool {
		return write.IsAddition && bytes.Equal(write.Key, key.GetKey()) &&
			slices.ContainsFunc(c.model.keys[key].versions[c.startIndexes[key]:], func(v version) bool {
				_, isValid := v.computeSum(write.Delta, v.timestamp)
				return !isValid
			})
	})
}
