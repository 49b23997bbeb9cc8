package recovery

import (
	"testing"
	"time"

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

func TestRecoveryNeedsAConfirmationOnlyForALargeStepOfExpiringRows(t *testing.T) {
	const lastWrite hlc.Timestamp = 1e15
	for _, test := range []struct {
		step, ttl, expected time.Duration
		hasClusterTime      bool
	}{
		{step: time.Hour, ttl: time.Minute, expected: time.Hour},
		{step: time.Hour, ttl: 2 * time.Hour, expected: time.Hour},
		{step: time.Hour},
		{step: time.Minute, ttl: time.Hour},
		{step: time.Hour, ttl: time.Minute, hasClusterTime: true},
	} {
		report := newTestReport(newView(3), 1, newReplica(1, 1, newCopy(1, 1, "", "", 5, lastWrite)))
		report.Store.HighestTimestamp, report.Store.LastExpiry = lastWrite, lastWrite.Add(test.ttl)
		report.MaxExpiration, report.HasClusterTime = lastWrite.Add(test.step), test.hasClusterTime
		if actual := makePlan([]*Report{report}, 0).UnconfirmedStep; actual != test.expected {
			t.Errorf("the unconfirmed step of %+v is %v", test, actual)
		}
	}
}
