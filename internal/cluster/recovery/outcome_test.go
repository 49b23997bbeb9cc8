package recovery

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// newRebuiltReport returns the report of a survivor of plan that has since closed timestamp 900.
func newRebuiltReport(plan *Plan, nodeID meta.NodeID) *Report {
	applied := plan.nodePlans[nodeID]
	report := newTestReport(applied.View, nodeID)
	report.Generation, report.Outcome = plan.Generation, applied.Outcome
	for _, rebuilt := range applied.Store.Ranges {
		member, _ := rebuilt.Info.Descriptor.FindNode(nodeID)
		report.Store.Replicas = append(report.Store.Replicas, newReplica(member.ID, 2, store.RangeCopy{Info: rebuilt.Info, Index: 5, Closed: 900}))
	}
	return report
}

func TestRepeatedRecoveryReportsTheUnreportedLosses(t *testing.T) {
	view, shared := newView(5), newCopy(3, 3, "m", "t", 5, 80)
	first := makePlan([]*Report{
		newTestReport(view, 1, newReplica(1, 2, shared)), newTestReport(view, 2, newReplica(2, 2, shared)), newTestReport(view, 4),
	}, 0)
	minority := newCopy(1, 3, "", "g", 5, 50)
	minority.Info.Descriptor.Replicas[1].NodeID = 5
	second := makePlan([]*Report{
		newTestReport(view, 1, newReplica(1, 2, minority), newReplica(1, 2, shared)), newTestReport(view, 2, newReplica(2, 2, shared)), newTestReport(view, 4),
	}, 0)
	for _, test := range []struct {
		earlier    *Plan
		isReported bool
		expected   string
	}{
		{first, false, "1 majority, 0 minority, 2 empty, through 900, lost [3 5]"},
		{second, false, "1 majority, 1 minority, 2 empty, through 50, lost [3 5]"},
		{second, true, "4 majority, 0 minority, 0 empty, through 900, lost []"},
	} {
		reports := []*Report{newRebuiltReport(test.earlier, 1), newRebuiltReport(test.earlier, 2), newRebuiltReport(test.earlier, 4)}
		if test.isReported {
			reports[1].Outcome = nil
		}
		outcome := makePlan(reports, 0).Outcome
		actual := fmt.Sprintf("%d majority, %d minority, %d empty, through %d, lost %v",
			outcome.MajorityRangeCount, outcome.MinorityRangeCount, len(outcome.ListEmptyRanges()), outcome.CompleteThrough, outcome.LostNodes)
		if actual != test.expected {
			t.Errorf("the outcome is %q, expected %q", actual, test.expected)
		}
	}
}
