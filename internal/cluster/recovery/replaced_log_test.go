package recovery

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func TestRestoreElectsNoLogThatALaterCopyContradicts(t *testing.T) {
	view := newView(4)
	left, right := newCopy(1, 1, "", "m", 5, 50), newCopy(2, 1, "m", "", 30, 50)
	oneSplit := []store.RangeCopy{newCopy(2, 2, "m", "t", 31, 55), newCopy(3, 2, "t", "", 1, 55)}
	twoSplits := []store.RangeCopy{newCopy(2, 3, "m", "p", 32, 56), newCopy(3, 2, "t", "", 1, 55), newCopy(4, 3, "p", "t", 1, 56)}
	for name, test := range map[string]struct {
		logged   []store.RangeCopy
		later    store.RangeCopy
		expected string
	}{
		"a merge with the version of an uncommitted split": {
			oneSplit, newCopy(1, 2, "", "", 9, 90),
			"r1 [,m) [4] minority 90 learner 1 learner 2; r4 [m,) [4] minority 90 learner 1 learner 2; through 90",
		},
		"a split with a lower version than two uncommitted ones": {
			twoSplits, newCopy(7, 2, "q", "", 9, 90),
			"r1 [,m) [1 2] minority 50; r2 [m,q) [1 2] minority 50; r7 [q,) [4] minority 90 learner 1 learner 2; through 50",
		},
		"the right half of a logged split is no contradiction": {
			oneSplit, newCopy(3, 2, "t", "", 9, 90),
			"r1 [,m) [1 2] minority 50; r2 [m,t) [2] minority 55 learner 1; r3 [t,) [4] minority 90 learner 2 learner 1; n2 commits [2]; through 50",
		},
	} {
		reports := []*Report{
			newTestReport(view, 1, newReplica(1, 2, left), newReplica(1, 2, right)),
			newTestReport(view, 2, newReplica(2, 2, left), newReplica(2, 2, right, test.logged...)),
			newTestReport(view, 4, newReplica(4, 3, test.later)),
		}
		for _, report := range reports {
			report.IsCopy = true
		}
		if actual := describePlan(makePlan(reports, 0)); actual != test.expected {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}
