package replica

import "testing"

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
