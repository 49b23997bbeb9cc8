package recovery

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Two ranges have merged, committed keys of both spans, and split at the same key. The left copy predates the merge.
// A split by commit 27f54bb7 copies CommitBounds.MultiKey to both halves, and does not raise CommitBounds.Unconfirmed.
func TestKnownIssueSplitOfAnEarlierReleaseHidesAPartialCommit(t *testing.T) {
	const leftClosed, commitTimestamp, lostAt hlc.Timestamp = 100, 500, 900
	newSegment := func(span meta.Span, closed hlc.Timestamp, bounds replica.CommitBounds) segment {
		copied := store.RangeCopy{
			Info: meta.RangeInfo{Descriptor: &meta.Descriptor{Span: span}}, Transactions: &store.TransactionInventory{CommitBounds: bounds},
		}
		return segment{span: span, closed: closed, completeThrough: closed, newest: []*candidate{{RangeCopy: copied}}}
	}
	computeLosses := func(rightBounds replica.CommitBounds) TransactionLosses {
		return decideTransactions([]segment{
			newSegment(meta.Span{End: []byte("m")}, leftClosed, replica.CommitBounds{}),
			newSegment(meta.Span{Start: []byte("m")}, lostAt, rightBounds),
		}, lostAt)
	}
	if losses := computeLosses(replica.CommitBounds{MultiKey: commitTimestamp, Unconfirmed: commitTimestamp}); losses.UnverifiedAbove != leftClosed {
		t.Fatalf("after a split by this release, UnverifiedAbove is %d, expected %d", losses.UnverifiedAbove, leftClosed)
	}
	var violation error
	if losses := computeLosses(replica.CommitBounds{MultiKey: commitTimestamp}); !losses.MayBreakAtomicity() {
		violation = fmt.Errorf("the plan reports no partial transaction, although the left copy ends at %d, before the commit at %d", leftClosed, commitTimestamp)
	}
	testkit.RequireKnownIssue(t, violation)
}
