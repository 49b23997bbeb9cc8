package oracle

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// TransactionCall is one commit of a client, with all its attempts.
//
// It commits when any node stores one of its versions, or when the client is told so. All its versions then enter the model,
// so the checks of views and reads demand each of them from every replica that serves the commit timestamp.
type TransactionCall struct {
	model  *Model
	whole  *meta.Transaction
	writes []*WriteCall
	// startIndexes has the current version of each key when the call began.
	startIndexes []int
	// committedAt is zero until the transaction commits.
	committedAt hlc.Timestamp
	isRefused   bool
	// restoredAt is an attempt before committedAt that the restore in progress commits.
	restoredAt hlc.Timestamp
	// isPlanned is true if the plan of the recovery in progress commits the transaction.
	isPlanned bool
	// wasUnknownToPlan is true if the model has learned of the commit from the plan of a recovery.
	wasUnknownToPlan bool
	// sharing is the highest level that a coordinator of the call has asked for.
	sharing meta.LockSharing
	// isDamaged is true once a recovery has dropped any of its versions.
	isDamaged bool
}

// BeginTransaction registers a call, whose writes follow the rules of BeginWrite. header has the bounds of its timestamp.
func (m *Model) BeginTransaction(whole *meta.Transaction, header meta.Write) *TransactionCall {
	call := &TransactionCall{model: m, whole: whole}
	for i := range whole.Writes {
		write := whole.Writes[i].ConvertToWrite()
		write.MinTimestamp, write.MaxTimestamp, write.PreviousCommit = header.MinTimestamp, header.MaxTimestamp, header.PreviousCommit
		if key := getKeyIndex(write.Key); write.IsIncrement {
			call.writes = append(call.writes, &WriteCall{model: m, key: key, write: write})
			m.additions[additionKey{key, write.Delta}] = call.writes[i]
		} else {
			call.writes = append(call.writes, m.BeginWrite(write))
		}
		call.writes[i].transaction = call
	}
	for i := range m.keys {
		call.startIndexes = append(call.startIndexes, len(m.keys[i].versions)-1)
	}
	m.transactions = append(m.transactions, call)
	return call
}

// getVersionAt returns the timestamp of the version that a read at the given timestamp returns, or zero.
func (h *keyHistory) getVersionAt(at hlc.Timestamp) hlc.Timestamp {
	return h.versions[h.findVersion(at)].getVisibleTimestampAt(at)
}

// hasPutIn reports whether a version in (after, through] has given the key a row, however briefly.
func (h *keyHistory) hasPutIn(after, through hlc.Timestamp) bool {
	return slices.ContainsFunc(h.versions, func(v version) bool {
		return after < v.timestamp && v.timestamp <= through && v.getVisibleTimestampAt(v.timestamp) != 0
	})
}

// listReadKeys returns the keys that the transaction has read, also the absent ones in its spans.
func (c *TransactionCall) listReadKeys() (keys []KeyIndex) {
	for _, key := range c.whole.ReadKeys {
		keys = append(keys, getKeyIndex(key))
	}
	for _, span := range c.whole.ReadSpans {
		for key, end := c.model.ListKeys(span); key < end; key++ {
			keys = append(keys, key)
		}
	}
	return keys
}

// checkRestoredCommit is Model.checkRestoredCommit, unless the restore keeps an earlier commit of the transaction.
func (c *TransactionCall) checkRestoredCommit(timestamp hlc.Timestamp) {
	if !c.isPlanned && !slices.ContainsFunc(c.writes, (*WriteCall).IsInHistory) {
		c.model.checkRestoredCommit(timestamp, c.committedAt, c.isRefused)
	}
}

// CheckCommit checks that the transaction commits once, and is serializable at timestamp: its checks and reads hold there.
func (c *TransactionCall) CheckCommit(nodeID meta.NodeID, timestamp hlc.Timestamp) {
	c.checkRestoredCommit(timestamp)
	Require(!c.isRefused, "the transaction %v commits at %d after it was refused", c, timestamp)
	if c.committedAt != 0 {
		Require(timestamp == c.committedAt, "the transaction %v commits twice, at %d and %d", c, c.committedAt, timestamp)
		return
	}
	c.committedAt = timestamp
	for _, check := range c.whole.Checks {
		c.requireVersion(getKeyIndex(check.Key), check.IfTimestamp)
	}
	for _, key := range c.listReadKeys() {
		Require(timestamp > c.whole.ReadTimestamp, "the transaction %v commits at %d, not above its read timestamp", c, timestamp)
		c.requireVersion(key, c.model.keys[key].getVersionAt(c.whole.ReadTimestamp))
		Require(!c.model.keys[key].hasPutIn(c.whole.ReadTimestamp, timestamp), "the transaction %v commits at %d, although key %s has had a row since its read", c, timestamp, key)
	}
	for _, call := range c.writes {
		c.model.commitWrite(nodeID, call, version{timestamp: timestamp, value: call.write.Value, isDelete: call.write.IsDelete})
	}
}

// HasCommitTimestamp reports whether the model has seen the transaction commit.
func (c *TransactionCall) HasCommitTimestamp() bool { return c.committedAt != 0 }

// CheckPlannedCommit is CheckCommit for the decision of a recovery from a minority.
func (c *TransactionCall) CheckPlannedCommit(timestamp hlc.Timestamp) {
	if c.model.isFromRestoredLog(timestamp) && c.committedAt > timestamp && !c.isPlanned {
		c.restoredAt = timestamp // RecoverSpan has yet to drop or keep the later commit.
		return
	}
	if c.committedAt == 0 {
		c.wasUnknownToPlan = true
		for _, call := range c.writes {
			history := &c.model.keys[call.key]
			// The original cluster may have aborted the transaction and written later versions, which RecoverSpan has yet to drop.
			if c.model.isFromRestoredLog(timestamp) {
				earlierCount := history.findVersion(timestamp) + 1
				laterVersions := slices.Clone(history.versions[earlierCount:])
				history.versions = history.versions[:earlierCount]
				defer func() { history.versions = append(history.versions, laterVersions...) }()
			}
		}
	}
	c.CheckCommit(0, timestamp)
	c.isPlanned = true
}

func (c *TransactionCall) requireVersion(key KeyIndex, expected hlc.Timestamp) {
	history := &c.model.keys[key]
	actual := history.getVersionAt(c.committedAt)
	Require(actual == expected, "serializability: the transaction %v commits at %d, where key %s has version %d, not %d", c, c.committedAt, key, actual, expected)
	if c.committedAt > history.validatedThrough {
		history.validatedThrough, history.validatedBy = c.committedAt, c
	}
}

// CheckFinalError checks a definite failure, after which the transaction must never commit. A conflict must name a key that had one.
func (c *TransactionCall) CheckFinalError(requestErr *meta.Error) {
	Require(c.committedAt == 0, "the transaction %v committed at %d, and is refused with %v", c, c.committedAt, requestErr)
	c.isRefused = true
	for _, call := range c.writes {
		call.isRefused = true
	}
	if requestErr.Code != meta.CodeConditionFailed {
		return
	}
	if len(requestErr.Key) == 0 {
		// A recorded result names only a key that the request lists.
		Require(len(c.whole.ReadSpans) > 0 && slices.ContainsFunc(c.listReadKeys(), c.hadConflict), "the transaction %v fails without a conflict: %v", c, requestErr)
	} else {
		key := getKeyIndex(requestErr.Key)
		Require(c.hadConflict(key) || c.couldRefuseAddition(key), "the transaction %v fails on a key without a conflict: %v", c, requestErr)
	}
}

// hadConflict reports whether key has contradicted a check or a read at some time during the call, or has had a put since its read.
func (c *TransactionCall) hadConflict(key KeyIndex) bool {
	history := &c.model.keys[key]
	contradicts := func(expected hlc.Timestamp) bool {
		return slices.ContainsFunc(c.model.listVisibleTimestamps(key, c.startIndexes[key]), func(visible hlc.Timestamp) bool { return visible != expected })
	}
	readAt := c.whole.ReadTimestamp
	return slices.Contains(c.listReadKeys(), key) && (contradicts(history.getVersionAt(readAt)) || history.hasPutIn(readAt, hlc.MaxTimestamp)) ||
		slices.ContainsFunc(c.whole.Checks, func(check meta.Check) bool { return getKeyIndex(check.Key) == key && contradicts(check.IfTimestamp) })
}

// String describes the transaction for a violation.
func (c *TransactionCall) String() string {
	var text strings.Builder
	for _, write := range c.whole.Writes {
		if write.IsAddition {
			fmt.Fprintf(&text, "%s+=%d ", write.Key, write.Delta)
		} else {
			fmt.Fprintf(&text, "%s=%q ", write.Key, write.Value)
		}
	}
	for _, check := range c.whole.Checks {
		fmt.Fprintf(&text, "%s@%d ", check.Key, check.IfTimestamp)
	}
	return fmt.Sprintf("{%sreads %v at %d}", text.String(), c.listReadKeys(), c.whole.ReadTimestamp)
}

// CheckRecoveredTransactions follows the recovery of all spans. It calls checkLoss with the commit timestamp of each transaction that
// has lost a version. isPartial is true if it also keeps one. A key that has restarted empty counts as neither.
func (m *Model) CheckRecoveredTransactions(checkLoss func(timestamp hlc.Timestamp, isPartial bool)) {
	for _, call := range m.transactions {
		if call.restoredAt != 0 {
			call.CheckCommit(0, call.restoredAt) // It fails, and names the cause.
		}
		call.isPlanned = false
		isDropped := func(write *WriteCall) bool {
			return !write.IsInHistory() && m.keys[write.key].emptiedAt < call.committedAt
		}
		if call.committedAt != 0 && !call.isDamaged && slices.ContainsFunc(call.writes, isDropped) {
			call.isDamaged = true
			checkLoss(call.committedAt, slices.ContainsFunc(call.writes, (*WriteCall).IsInHistory))
		}
	}
}

// BeginIncrements registers count equal increments, which may commit in any order.
func (m *Model) BeginIncrements(write meta.Write, count int) {
	m.BeginWrite(write).repeatCount = count - 1
}

// checkIncrement checks the value that an increment stores over previous.
func (c *WriteCall) checkIncrement(stored, previous version) {
	var base int64
	var err error
	if previous.getVisibleTimestampAt(stored.timestamp) != 0 {
		base, err = strconv.ParseInt(string(previous.value), 10, 64)
	}
	c.sum = base + c.write.Delta
	Require(err == nil && string(stored.value) == strconv.FormatInt(c.sum, 10), "adding %d to %q in key %s stores %q", c.write.Delta, previous.value, c.key, stored.value)
	if c.repeatCount > 0 {
		c.model.BeginIncrements(c.write, c.repeatCount)
	}
}

// CheckSum checks the value with which a committed increment is acknowledged.
func (c *WriteCall) CheckSum(sum int64) {
	Require(sum == c.sum, "the increment of key %s stored %d, and returns %d", c.key, c.sum, sum)
}
