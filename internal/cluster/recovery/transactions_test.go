package recovery

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func TestDeletedVotesLeaveOnlyAnOutdatedCopyUnverified(t *testing.T) {
	const second = hlc.Timestamp(time.Second)
	newSegment := func(span meta.Span, closed, deleted hlc.Timestamp) segment {
		transactions := &store.TransactionInventory{CommitBounds: replica.CommitBounds{Deleted: deleted}}
		copied := store.RangeCopy{Info: meta.RangeInfo{Descriptor: &meta.Descriptor{Span: span}}, Transactions: transactions}
		return segment{span: span, closed: closed, completeThrough: closed, newest: []*candidate{{RangeCopy: copied}}}
	}
	segments := []segment{newSegment(meta.Span{End: []byte("m")}, 100*second, 0), newSegment(meta.Span{Start: []byte("m")}, 900*second, 890*second)}
	for lostAt, expected := range map[hlc.Timestamp]hlc.Timestamp{104 * second: 0, 500 * second: 100 * second, hlc.MaxTimestamp: 100 * second} {
		if actual := findUnverifiedTimestamp(segments, lostAt); actual != expected {
			t.Errorf("after a loss at %d, transactions are unverified above %d, expected %d", lostAt, actual, expected)
		}
	}
}

func TestSplitLeavesOnlyACopyWithoutAMajorityUnverified(t *testing.T) {
	transactions := &store.TransactionInventory{CommitBounds: replica.CommitBounds{Unconfirmed: 500}}
	copied := store.RangeCopy{Info: meta.RangeInfo{Descriptor: &meta.Descriptor{}}, Transactions: transactions}
	for hasMajority, expected := range map[bool]hlc.Timestamp{false: 100, true: 0} {
		segments := []segment{{closed: 100, completeThrough: 100, newest: []*candidate{{RangeCopy: copied, hasMajority: hasMajority}}}}
		if actual := findUnverifiedTimestamp(segments, 900); actual != expected {
			t.Errorf("with hasMajority %t, transactions are unverified above %d, expected %d", hasMajority, actual, expected)
		}
	}
}

func TestLearnerOfAnEarlierRecoveryLeavesLaterCommitsUnverified(t *testing.T) {
	newSegment := func(span meta.Span, role meta.ReplicaRole, closed, multiKey hlc.Timestamp) segment {
		descriptor := &meta.Descriptor{Span: span, Replicas: []meta.Replica{{NodeID: 1, ID: 1, Role: role}}}
		transactions := &store.TransactionInventory{CommitBounds: replica.CommitBounds{MultiKey: multiKey}}
		copied := store.RangeCopy{Info: meta.RangeInfo{Descriptor: descriptor}, Transactions: transactions}
		return segment{span: span, closed: closed, completeThrough: closed, newest: []*candidate{{RangeCopy: copied, nodeID: 1}}}
	}
	for role, expected := range map[meta.ReplicaRole]hlc.Timestamp{meta.RoleVoter: 0, meta.RoleLearner: 100} {
		segments := []segment{newSegment(meta.Span{End: []byte("m")}, meta.RoleVoter, 900, 500), newSegment(meta.Span{Start: []byte("m")}, role, 100, 0)}
		if actual := findUnverifiedTimestamp(segments, 900); actual != expected {
			t.Errorf("with role %v, transactions are unverified above %d, expected %d", role, actual, expected)
		}
	}
}
