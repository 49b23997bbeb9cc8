package record

import (
	"context"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/audit/history"
)

func TestSelectionIsRepeatedUntilItHasANode(t *testing.T) {
	selections := [][]history.NodeIndex{nil, {}, {3}}
	nodes, err := waitForSelection(t.Context(), func() []history.NodeIndex {
		next := selections[0]
		selections = selections[1:]
		return next
	})
	if err != nil || !slices.Equal(nodes, []history.NodeIndex{3}) {
		t.Errorf("got nodes %v, error %v; expected [3]", nodes, err)
	}
}

func TestFaultWithoutANodeFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // Ends the wait after the first selection.
	in := &injection{recorder: &recorder{}, ctx: ctx}
	err := in.runFault(fault{
		chooseNodes: func(*injection) []history.NodeIndex { return nil },
		inject: func(*injection) error {
			t.Error("the fault was injected into no node")
			return nil
		},
	})
	if err == nil || len(in.history.Phases) > 0 {
		t.Errorf("got error %v, phases %v; expected an error and no phase", err, in.history.Phases)
	}
}
