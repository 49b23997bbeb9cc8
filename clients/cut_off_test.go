package clients

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The only node is cut off, and refuses each read at once. After maxRefusalDelay it ends the call with a final error.
func TestKnownIssueStrongReadInACutOffRegionLastsUntilItsTimeout(t *testing.T) {
	runForEachLanguage(t, func(t *testing.T, commands language) {
		t.Helper()
		const maxRefusalDelay = 3 * time.Second
		var hasLateAttempt atomic.Bool
		getFirstReadTime := sync.OnceValue(time.Now)
		connectionCase{action: "transact", configure: func(n *fakeNode) {
			n.isOutdated = func(*fakeStream) bool { return true }
			n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
				if call.GetGetTopology() != nil {
					return false, nil
				}
				code := meta.CodeUnavailable
				if time.Since(getFirstReadTime()) > maxRefusalDelay {
					hasLateAttempt.Store(true)
					code = meta.CodeInvalidArgument
				}
				stream.sendError(call, code)
				return true, nil
			}
		}}.runAction(t, commands)
		var violation error
		if hasLateAttempt.Load() {
			violation = fmt.Errorf("the client has repeated a strong read over %v after its first refusal", maxRefusalDelay)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}
