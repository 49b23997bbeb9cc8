package replica

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// After such a split, a query would reach the half without the part, and record an abort there.
func TestSplitBetweenAShortAnchorAndItsKeyDividesThePart(t *testing.T) {
	step := &ValidatedStep{Step: meta.Step{Kind: meta.StepPrepare, Part: meta.Transaction{Writes: []meta.Mutation{{Key: []byte("mm")}}}}}
	var transactions Transactions
	transactions.addPrepared(&PreparedPart{StampedWrite: StampedWrite{Write: meta.Write{Key: []byte("m")}, Step: step}})
	for splitKey, expected := range map[string]bool{"m": false, "ma": true, "mm": true, "mn": false} {
		if transactions.isDividedBy([]byte(splitKey)) != expected {
			t.Errorf("isDividedBy(%q) is %t, expected %t", splitKey, !expected, expected)
		}
	}
}
