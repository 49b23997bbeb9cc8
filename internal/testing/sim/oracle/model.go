// Package oracle judges a simulated cluster. It shares no logic with the implementation: it sees only
// the versions that nodes write to their engines, the views that they publish to readers, and the
// requests and answers of clients.
//
// A node writes a version only when it applies a committed entry, so the first appearance of a version
// on any node is its commit. Every check panics with a ViolationError.
package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ViolationError describes a broken promise.
type ViolationError string

// Error implements the error interface.
func (v ViolationError) Error() string { return string(v) }

// Require panics with a ViolationError unless condition holds.
func Require(condition bool, format string, arguments ...any) {
	if !condition {
		Fail(format, arguments...)
	}
}

// Fail panics with a ViolationError.
func Fail(format string, arguments ...any) { panic(ViolationError(fmt.Sprintf(format, arguments...))) }

// KeyIndex numbers the keys of a run, from 0. Key i is the single byte 'a'+i.
type KeyIndex int

// GetKey returns the key's bytes.
func (k KeyIndex) GetKey() []byte { return []byte{'a' + byte(k)} }

// String returns the key as text.
func (k KeyIndex) String() string { return string(k.GetKey()) }

func getKeyIndex(key []byte) KeyIndex { return KeyIndex(key[0] - 'a') }

// version is one committed write. The zero value means that the key has never been written.
type version struct {
	timestamp, expiresAt hlc.Timestamp
	value                []byte
	isDelete             bool
	// rangeDeleteKeys has the keys of the range tombstone that the version is a part of, if any.
	rangeDeleteKeys KeySet
	// call has written the version. isStored is true once a node has stored it.
	call     *WriteCall
	isStored bool
}

// getVisibleTimestamp returns the timestamp that reads and conditions see, which is zero for an absent key.
func (v version) getVisibleTimestamp() hlc.Timestamp {
	if v.isDelete {
		return 0
	}
	return v.timestamp
}

type keyHistory struct {
	// versions is in ascending order of timestamp, and starts with the zero version.
	versions []version
	// closed is the highest timestamp that any replica has ever been ready to serve, and closedByNode the same per node.
	// The latter includes the node's newest version, which a prepared transaction may keep it from serving.
	closed       hlc.Timestamp
	closedByNode map[meta.NodeID]hlc.Timestamp
	// validatedThrough is the highest commit timestamp of a transaction that has read or checked the key.
	validatedThrough hlc.Timestamp
	validatedBy      *TransactionCall
	// acknowledgedAt is the highest commit timestamp that a client has received for a put or a delete in a transaction.
	acknowledgedAt hlc.Timestamp
	// emptiedAt is the collection threshold with which a recovery has restarted the key without its data, or zero.
	emptiedAt hlc.Timestamp
	// dropped holds the timestamps of the versions that recoveries have given up.
	dropped []hlc.Timestamp
	// valuelessCall is the last delete, increment or put of an empty value.
	valuelessCall *WriteCall
	// newest is the range with the highest version and lease sequence that has been seen to hold the key.
	newest meta.RangeInfo
	// highestClosed is closed, including the promises that a recovery has dropped. Replicas have collected by those too.
	highestClosed hlc.Timestamp
}

// findVersion returns the index of the version that a read at the given timestamp returns.
func (h *keyHistory) findVersion(at hlc.Timestamp) int {
	index, isExact := slices.BinarySearchFunc(h.versions, at, func(v version, at hlc.Timestamp) int { return cmp.Compare(v.timestamp, at) })
	if isExact {
		return index
	}
	return max(index-1, 0)
}

// Model is the one true history of a run.
type Model struct {
	keys         []keyHistory
	callsByValue map[string]*WriteCall
	additions    map[additionKey]*WriteCall
	transactions []*TransactionCall
	descriptors  map[rangeVersion][]byte
	leaseholders map[rangeLease]meta.NodeID
	retention    time.Duration
	regions      regionRule
	// restoredAbove and restoredThrough are the arguments of ObserveRestore, or zero.
	restoredAbove, restoredThrough hlc.Timestamp
	// getClockLimit returns the highest wall clock reading of any node so far, plus the clock bound.
	getClockLimit func() hlc.Timestamp
}

type rangeVersion struct {
	rangeID           meta.RangeID
	descriptorVersion meta.DescriptorVersion
}

type rangeLease struct {
	rangeID  meta.RangeID
	sequence meta.LeaseSequence
}

// NewModel returns the model of an empty cluster. keyCount is at most 64.
func NewModel(keyCount int, retention time.Duration, getClockLimit func() hlc.Timestamp) *Model {
	m := &Model{
		keys:          make([]keyHistory, keyCount),
		callsByValue:  map[string]*WriteCall{},
		additions:     map[additionKey]*WriteCall{},
		descriptors:   map[rangeVersion][]byte{},
		leaseholders:  map[rangeLease]meta.NodeID{},
		retention:     retention,
		getClockLimit: getClockLimit,
	}
	for i := range m.keys {
		m.keys[i] = keyHistory{versions: []version{{}}, closedByNode: map[meta.NodeID]hlc.Timestamp{}}
	}
	return m
}

// CountRangeChanges returns the number of descriptors and leases seen so far.
func (m *Model) CountRangeChanges() int { return len(m.descriptors) + len(m.leaseholders) }

// GetRange returns the newest known state of the range that holds key.
func (m *Model) GetRange(key KeyIndex) meta.RangeInfo { return m.keys[key].newest }

// FindRange is GetRange for any key, also one between those of the run.
func (m *Model) FindRange(key []byte) meta.RangeInfo {
	first, _ := m.ListKeys(meta.Span{Start: key})
	if int(first) == len(m.keys) || !m.GetRange(first).Descriptor.Span.ContainsKey(key) {
		first--
	}
	return m.GetRange(first)
}

// GetVersionTimestamp returns the timestamp of the key's current version, or zero if the key is absent.
func (m *Model) GetVersionTimestamp(key KeyIndex) hlc.Timestamp {
	versions := m.keys[key].versions
	return versions[len(versions)-1].getVisibleTimestamp()
}

// ListKeys returns the interval [first, end) of the keys in span.
func (m *Model) ListKeys(span meta.Span) (first, end KeyIndex) {
	for int(first) < len(m.keys) && bytes.Compare(first.GetKey(), span.Start) < 0 {
		first++
	}
	for end = first; int(end) < len(m.keys) && span.EndsAfter(end.GetKey()); {
		end++
	}
	return first, end
}

// observeVersion checks a version that a node writes to its engine.
func (m *Model) observeVersion(nodeID meta.NodeID, key KeyIndex, v version) {
	history := &m.keys[key]
	previous := &history.versions[history.findVersion(v.timestamp)]
	if previous.timestamp == v.timestamp {
		previous.isStored = true
		Require(previous.isDelete == v.isDelete && bytes.Equal(previous.value, v.value),
			"node %d writes %q to key %s at %d, where another write has committed %q", nodeID, v.value, key, v.timestamp, previous.value)
		Require(previous.expiresAt == v.expiresAt, "node %d stores key %s at %d with the expiry %d, expected %d", nodeID, key, v.timestamp, v.expiresAt, previous.expiresAt)
		return
	}
	m.commitCall(nodeID, key, v)
	m.observeVersion(nodeID, key, v)
}

// commitCall finds the call of a version that appears for the first time, and adds all its versions to the history.
func (m *Model) commitCall(nodeID meta.NodeID, key KeyIndex, v version) {
	call := cmp.Or(m.findPut(v), m.findAddition(key, v), m.findRestoredCall(key, v), m.keys[key].valuelessCall)
	Require(call != nil && call.key == key && call.write.IsDelete == v.isDelete && (call.write.IsIncrement || bytes.Equal(call.write.Value, v.value)),
		"node %d commits %q to key %s, which no client wrote", nodeID, v.value, key)
	if call.rangeDeletes != nil {
		for _, each := range call.rangeDeletes {
			m.commitWrite(nodeID, each, v)
		}
		return
	}
	if v.value = bytes.Clone(v.value); call.transaction == nil {
		m.commitWrite(nodeID, call, v)
		return
	}
	call.transaction.checkRestoredCommit(v.timestamp)
	Require(call.committedAt == 0, "the transaction %v, which committed at %d, writes key %s again at %d", call.transaction, call.committedAt, key, v.timestamp)
	call.transaction.CheckCommit(nodeID, v.timestamp)
}

// commitWrite checks the first appearance of the version of call, and adds it to the history.
func (m *Model) commitWrite(nodeID meta.NodeID, call *WriteCall, v version) {
	key, history := call.key, &m.keys[call.key]
	Require(v.timestamp > history.closed, "P3: node %d commits a write to key %s at %d, at or below the closed timestamp %d",
		nodeID, key, v.timestamp, history.closed)
	index := history.findVersion(v.timestamp) + 1
	last := history.versions[index-1]
	Require(v.timestamp > last.timestamp, "node %d commits a second write to key %s at %d", nodeID, key, v.timestamp)
	call.checkInsertion(nodeID, v.timestamp, history.versions[index:])
	Require(v.timestamp <= m.getClockLimit(), "node %d commits a write to key %s at %d, beyond the clock bound of every node",
		nodeID, key, v.timestamp)

	isOwnValidation := call.transaction != nil && history.validatedBy == call.transaction
	Require(v.timestamp > history.validatedThrough || isOwnValidation,
		"serializability: node %d commits a write to key %s at %d, which a transaction has validated through %d", nodeID, key, v.timestamp, history.validatedThrough)
	if call.recordCommit(v.timestamp, last); call.write.IsIncrement && call.transaction == nil {
		call.checkIncrement(v, last)
	}
	v.expiresAt, v.call = call.computeExpiry(v.timestamp, last), call
	history.versions = slices.Insert(history.versions, index, v)
	history.recomputeAdditions(index)
}

// observeRange checks that all replicas agree on each descriptor and each lease of a range.
func (m *Model) observeRange(info meta.RangeInfo, first, end KeyIndex) {
	descriptor := info.Descriptor
	descriptorVersion, encoded := rangeVersion{descriptor.RangeID, descriptor.Version}, descriptor.AppendTo(nil)
	known, isKnown := m.descriptors[descriptorVersion]
	Require(!isKnown || bytes.Equal(known, encoded), "range %d has two descriptors of generation %d", descriptor.RangeID, descriptor.Version)
	m.descriptors[descriptorVersion] = encoded

	sequence := rangeLease{descriptor.RangeID, info.LeaseSequence}
	holder, isKnown := m.leaseholders[sequence]
	Require(!isKnown || holder == info.Leaseholder, "nodes %d and %d both hold lease %d of range %d",
		holder, info.Leaseholder, info.LeaseSequence, descriptor.RangeID)
	m.leaseholders[sequence] = info.Leaseholder

	for key := first; key < end; key++ {
		newest := &m.keys[key].newest
		m.regions.checkDescriptor(newest.Descriptor, descriptor)
		switch {
		case newest.Descriptor != nil && descriptor.Version <= newest.Descriptor.Version:
			Require(descriptor.Version < newest.Descriptor.Version || descriptor.RangeID == newest.Descriptor.RangeID,
				"ranges %d and %d both hold key %s in version %d", descriptor.RangeID, newest.Descriptor.RangeID, key, descriptor.Version)
		case newest.Descriptor != nil && descriptor.RangeID == newest.Descriptor.RangeID:
			newest.Descriptor = descriptor
		default:
			*newest = info // The lease sequences of two ranges are unrelated.
		}
		if descriptor.RangeID == newest.Descriptor.RangeID && info.LeaseSequence >= newest.LeaseSequence {
			newest.Leaseholder, newest.LeaseSequence = info.Leaseholder, info.LeaseSequence
		}
		// One view may pair a snapshot's descriptor with an older lease, but the newest of each belong together.
		holder, isMember := newest.Descriptor.FindNode(newest.Leaseholder)
		Require(isMember && holder.IsVoter(), "node %d holds the lease of range %d, and is not a voter", newest.Leaseholder, newest.Descriptor.RangeID)
	}
}
