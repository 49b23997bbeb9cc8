package replica

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
)

func TestSplitLeavesEarlierCommitsOfSeveralKeysUnconfirmed(t *testing.T) {
	left, _, _ := newTestMerge(t)
	left.getOrCreateTransactions().bounds.MultiKey = 20
	right := left.applyCommand(Command{Kind: CommandSplit, LeaseSequence: 1, Split: Split{Key: []byte("c"), RightID: 10, Timestamp: 35}}).Right
	for _, half := range []*Transactions{left.Transactions, right.Transactions} {
		if unconfirmed := half.GetCommitBounds().Unconfirmed; unconfirmed != 20 {
			t.Errorf("CommitBounds.Unconfirmed of a half is %d, expected 20", unconfirmed)
		}
	}
}

func TestOnlyTheFormatOfAnEarlierReleaseRaisesTheUnmarkedBound(t *testing.T) {
	transactions := &Transactions{bounds: CommitBounds{MultiKey: 20, Unmarked: 10}}
	for version, expected := range map[clusterversion.Version]int{clusterversion.UnmarkedCommitBounds - 1: 20, clusterversion.UnmarkedCommitBounds: 10} {
		decoded, err := DecodeTransactions(transactions.AppendTo(nil, version))
		if err != nil || int(decoded.bounds.Unmarked) != expected {
			t.Errorf("in the format of version %d, the bounds are %+v and the error is %v, expected Unmarked %d", version, decoded.bounds, err, expected)
		}
	}
}
