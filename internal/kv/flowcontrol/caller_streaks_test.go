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
			if call != nil && call.refusal != nil {
				refusedCount++
			} else if call != nil && call.finishedCount == 0 {
				continue
			} else if call != nil {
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
		if call.finishedCount != 1 {
			t.Errorf("occasional call %d has not finished; its refusal is %v", index, call.refusal)
		}
	}
}
