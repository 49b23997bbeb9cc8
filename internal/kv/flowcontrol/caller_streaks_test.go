package flowcontrol

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestSaturatedPoolIsRefusedAndAnOccasionalCallerIsNot(t *testing.T) {
	// Without refusals, each call would wait for 1.2 s.
	const connectionCount, stepCount, occasionalSteps = 120, 2000, 150
	node, page := newTestNode(), meta.Operation{Timeout: 5 * time.Second, IsNewRequest: true}
	calls := make([]*testCall, connectionCount)
	var occasional []*testCall
	finishedCount, refusedCount := 0, 0
	for step := range stepCount {
		for index, call := range calls {
			switch {
			case call == nil:
			case call.refusal != nil:
				refusedCount++
			case call.finishedCount == 0:
				continue
			default:
				finishedCount++
			}
			calls[index] = node.startCall(fmt.Sprint(index), 1, page)
		}
		if step%occasionalSteps == 0 && step < stepCount-occasionalSteps {
			occasional = append(occasional, node.startCall("occasional", 1, page))
		}
		node.runRead()
	}
	if finishedCount < stepCount*98/100 || refusedCount < stepCount {
		t.Errorf("%d calls have finished and %d are refused, expected nearly %d and more than that", finishedCount, refusedCount, stepCount)
	}
	for index, call := range occasional {
		// The first arrives with the first calls of all connections.
		if duration := call.endedAt.Sub(call.startedAt); call.finishedCount != 1 || index > 0 && duration > 10*readDuration {
			t.Errorf("occasional call %d has ended after %v with the refusal %v, expected success within %v", index, duration, call.refusal, 10*readDuration)
		}
	}
}
