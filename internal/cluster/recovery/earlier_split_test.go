package recovery

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Two ranges have merged, committed keys of both spans, and split at the same key. The left copy predates the merge.
// A split by commit 27f54bb7 copies CommitBounds.MultiKey to both halves, and does not raise CommitBounds.Unconfirmed.
func TestSplitOfAnEarlierReleaseLeavesAnOlderNeighborUnverified(t *testing.T) {
	const commitTimestamp, lostAt hlc.Timestamp = 500, 900
	// The fields of that release are maxCommit, Deleted, Unconfirmed, MultiKey, and the counts of prepared parts and votes.
	var encoded []byte
	for _, field := range []hlc.Timestamp{commitTimestamp, 0, 0, commitTimestamp, 0, 0} {
		encoded = wire.AppendInt(encoded, field)
	}
	transactions, err := replica.DecodeTransactions(encoded)
	testkit.RequireNoError(t, err)
	earlierBounds := transactions.GetCommitBounds()
	newSegment := func(span meta.Span, version meta.DescriptorVersion, closed hlc.Timestamp, bounds replica.CommitBounds) segment {
		inventory := parseTransactions(convertTransactions(&store.TransactionInventory{CommitBounds: bounds}))
		copied := store.RangeCopy{Info: meta.RangeInfo{Descriptor: &meta.Descriptor{Span: span, Version: version}}, Transactions: inventory}
		return segment{span: span, closed: closed, completeThrough: closed, newest: []*candidate{{RangeCopy: copied}}}
	}
	for _, c := range []struct {
		name                 string
		rightBounds          replica.CommitBounds
		rightVersion         meta.DescriptorVersion
		hasMajority          bool
		leftClosed, expected hlc.Timestamp
	}{
		{"a split by the earlier release", earlierBounds, 3, false, 100, 100},
		{"a split by this release", replica.CommitBounds{MultiKey: commitTimestamp, Unconfirmed: commitTimestamp}, 3, false, 100, 100},
		{"no split by this release", replica.CommitBounds{MultiKey: commitTimestamp}, 3, false, 100, 0},
		{"a version that excludes a merge and a split", earlierBounds, 2, false, 100, 0},
		{"a left copy with a majority", earlierBounds, 3, true, 100, 0},
		{"a left copy with a majority, and a split by this release", replica.CommitBounds{Unconfirmed: commitTimestamp}, 3, true, 100, 0},
		{"a left copy from after the commit", earlierBounds, 3, false, commitTimestamp, 0},
	} {
		left := newSegment(meta.Span{End: []byte("m")}, 1, c.leftClosed, replica.CommitBounds{})
		left.newest[0].hasMajority = c.hasMajority
		empty := segment{span: meta.Span{Start: []byte("m"), End: []byte("n")}}
		right := newSegment(meta.Span{Start: []byte("n")}, c.rightVersion, lostAt, c.rightBounds)
		if actual := decideTransactions([]segment{left, empty, right}, lostAt).UnverifiedAbove; actual != c.expected {
			t.Errorf("with %s, UnverifiedAbove is %d, expected %d", c.name, actual, c.expected)
		}
	}
}
