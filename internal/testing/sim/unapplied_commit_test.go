package sim

import "testing"

// The seed's first recovery reports a partial transaction whose commit is only in an unapplied log. A second recovery follows.
func TestModelDropsMissingPartOfUnappliedCommit(t *testing.T) {
	t.Parallel()
	if result := (Batch{FavorsTransactions: true}).RunSeed(9300000917, nil); result.Err != nil {
		t.Fatal(result.Err)
	}
}
