package agent

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
)

// A topology appends the restart of the sample to the view's list. A client takes a restart within a gap of that list for a rollback.
func TestViewHasTheMissedRestartsBeforeTheSample(t *testing.T) {
	restarts := hlc.Restarts{{MinStalenessTimestamp: 100e9, StepID: 200e9}, {MinStalenessTimestamp: 300e9, StepID: 400e9}}
	var agent Agent
	agent.view.Store(&system.View{Restarts: restarts[:1]})
	for _, received := range []hlc.Restarts{restarts, restarts[:1], nil} {
		agent.storeLaterRestarts(received)
		if actual := agent.GetView().Restarts; !slices.Equal(actual, restarts) {
			t.Errorf("after a reply with %v, the view has the restarts %v, expected %v", received, actual, restarts)
		}
	}
}

func TestRepeatedEpochEndRequestIsQueuedOnce(t *testing.T) {
	var agent Agent
	agent.view.Store(&system.View{Nodes: []meta.NodeRecord{{ID: 1, Epoch: 1, IsLive: true}}})
	for range 1000 {
		agent.RequestEpochEnd(1, 1)
	}
	if expected := []protocol.EpochEndRequest{{NodeID: 1, Epoch: 1, WasLive: true}}; !slices.Equal(agent.epochEnds, expected) {
		t.Errorf("the queued requests are %v, expected %v", agent.epochEnds, expected)
	}
}
