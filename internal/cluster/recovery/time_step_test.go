package recovery

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The view still has the timestamp of a backup chain's hold, which no inventory lists.
func TestStepHoldOfARecoveryIsAboveTheLastWrite(t *testing.T) {
	const lastBackup, lastWrite, lastExpiry, stepEnd hlc.Timestamp = 1e12, 2e12, 3e12, 4e12
	view := newView(3)
	view.HistoryHold = lastBackup
	report := newTestReport(view, 1, newReplica(1, 1, newCopy(1, 1, "", "", 5, lastWrite)))
	report.Store.HighestTimestamp, report.Store.LastExpiry = lastWrite, lastExpiry
	rebuild := makePlan([]*Report{report}, stepEnd).nodePlans[1].System
	state := collection.RecoverState(rebuild.MaxThreshold, rebuild.Holds, rebuild.View.HistoryHold)
	testkit.RequireNoError(t, state.ObserveRecoveryStep(rebuild.TimeStep))
	holds := state.ListTimeStepHolds()
	if len(holds) != 2 || holds[1].Timestamp != lastWrite || holds[0].Label == holds[1].Label {
		t.Fatalf("the holds are %+v, expected the view's, and one with another label at %d", holds, lastWrite)
	}
	if holds[0].Timestamp != lastBackup || holds[0].TTL != lastExpiry.Sub(lastBackup) {
		t.Errorf("the view's hold is %+v, expected it to last like that of a step from %d", holds[0], lastBackup)
	}
}
