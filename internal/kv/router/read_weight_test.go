package router

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestBlockingCallEndsGathering(t *testing.T) {
	client, finished := newIdleClient(), make(chan struct{})
	close(finished)
	for callIndex := range 2 {
		flushed := client.nodes.StartGathering(100_000)
		if flushed == nil || isClosed(flushed) {
			t.Fatalf("a busy connection does not gather before call %d", callIndex)
		}
		if client.waitForCall(t.Context(), finished); !isClosed(flushed) {
			t.Fatalf("the connection still gathers during blocking call %d", callIndex)
		}
	}
}

func TestCostlyReadsAreGatheredAtLowerRates(t *testing.T) {
	for _, test := range []struct {
		mode                     meta.ReadMode
		rowLimit, readsPerSecond int
		isExpected               bool
	}{
		{meta.ReadExact, 100, 10_000, true}, {meta.ReadExact, 10, 10_000, false}, {meta.ReadExact, 10_000, 2500, false},
		{meta.ReadStrong, 0, 10_000, true}, {meta.ReadStrong, 0, 2500, false},
	} {
		read := call{callPolicy: callPolicy{extraWeight: (&readPlan{mode: test.mode}).computeExtraWeight(test.rowLimit)}}
		if isGathered := newIdleClient().nodes.StartGathering(test.readsPerSecond*read.GetWeight()) != nil; isGathered != test.isExpected {
			t.Errorf("isGathered is %t, expected %+v", isGathered, test)
		}
	}
}
