package recovery

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestVotersOfARecoveredRangeAreInDifferentRegions(t *testing.T) {
	view := newView(6)
	var reports []*Report
	for index, region := range []meta.Region{"a", "a", "b", "b", "c"} {
		view.Nodes[index].Region = region
		reports = append(reports, newTestReport(view, meta.NodeID(index+1), newReplica(meta.ReplicaID(index+1), 1, newCopy(1, 1, "", "", 20, 100))))
	}
	plan := makePlan(reports, 0)
	if voters := plan.Ranges[0].Info.Descriptor.GetVoterSet().ListNodes(); !slices.Equal(voters, []meta.NodeID{1, 3, 5}) {
		t.Errorf("the voters are %v, expected 1, 3 and 5", voters)
	}
}
