package system

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A topology appends the restart of the sample to the view's list. A client takes a restart within a gap of that list for a rollback.
func TestViewHasTheMissedRestartsBeforeTheSample(t *testing.T) {
	restarts := hlc.Restarts{{MinStalenessTimestamp: 100e9, StepID: 200e9}, {MinStalenessTimestamp: 300e9, StepID: 400e9}}
	var agent Agent
	agent.view.Store(&View{Restarts: restarts[:1]})
	for _, received := range []hlc.Restarts{restarts, restarts[:1], nil} {
		agent.storeLaterRestarts(received)
		if actual := agent.GetView().Restarts; !slices.Equal(actual, restarts) {
			t.Errorf("after a reply with %v, the view has the restarts %v, expected %v", received, actual, restarts)
		}
	}
}
