package check

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// verifyBound requires that promise counts the record of prepare as unavoidable, and as a violation after any of the defects.
func verifyBound(t *testing.T, promise string, prepare func(*record), defects map[string]func(*record)) {
	t.Helper()
	defects[""] = func(*record) {}
	for name, addDefect := range defects {
		h := createHistory()
		prepare(h)
		addDefect(h)
		var actual Result
		for _, result := range VerifyPromises(h) {
			if strings.HasPrefix(result.Promise, promise) {
				actual = result
			}
		}
		if hasDefect := name != ""; (actual.ViolationCount > 0) != hasDefect || !hasDefect && actual.UnavoidableCount == 0 {
			t.Errorf("%q with the defect %q: unexpected result %+v", promise, name, actual)
		}
	}
}

func TestDelayedGatewayHasABound(t *testing.T) {
	verifyBound(t, "writes and strong reads resume", func(h *record) {
		h.Phases[1].IsNodeDown, h.Phases[1].AffectedNodes, h.Phases[1].NetworkFault.Delay = false, []history.NodeIndex{0}, time.Second
		h.Writes[failoverPut].Calls[0].End = newInstant(30000)
		h.ReadinessProbes = []history.Call{createFailure(25000, history.CodeUnavailable)}
	}, map[string]func(*record){
		"a millisecond above the bound": func(h *record) { h.Writes[failoverPut].Calls[0].End = newInstant(30001) },
		"a failure before the timeout":  func(h *record) { h.Writes[failoverPut].Calls[0] = createFailure(25000, history.CodeUnavailable) },
		"the gateway is ready":          func(h *record) { h.ReadinessProbes[0].Code = history.CodeOK },
		"the Go client":                 func(h *record) { h.Writes[failoverPut].Calls[0].Interface = history.InterfaceGo },
		"another node is delayed":       func(h *record) { h.Phases[1].AffectedNodes = []history.NodeIndex{1} },
		"no network fault":              func(h *record) { h.Phases[1].NetworkFault.Delay = 0 },
		"a probe succeeds slowly": func(h *record) {
			h.ReadinessProbes[0].Code, h.ReadinessProbes[0].End = history.CodeOK, newInstant(27000)
		},
		"only an early probe fails": func(h *record) { h.ReadinessProbes[0] = createFailure(21000, history.CodeUnavailable) },
		"the delays fit in the ordinary limit": func(h *record) {
			h.Phases[1].NetworkFault.Delay, h.Writes[failoverPut].Calls[0].End = 400*time.Millisecond, newInstant(27001)
		},
	})
}

func TestSaturatedGatewayMayFailOnlyAtTheTimeout(t *testing.T) {
	for promise, getCall := range map[string]func(*record) *history.Call{
		"writes and strong reads resume":      func(h *record) *history.Call { return &h.Writes[failoverPut].Calls[0] },
		"3 s reads continue during a failure": func(h *record) *history.Call { return &h.Reads[failoverRead].Call },
	} {
		verifyBound(t, promise, func(h *record) {
			h.Phases[1].IsNodeDown, h.Phases[1].AffectedNodes, h.Phases[1].NetworkFault.IsUnbounded = false, []history.NodeIndex{0}, true
			h.ReadinessProbes = []history.Call{createFailure(25000, history.CodeUnavailable)}
			*getCall(h) = createFailure(25000, history.CodeUnavailable)
			getCall(h).End = newInstant(30000)
		}, map[string]func(*record){
			"a failure before the timeout": func(h *record) { getCall(h).End = newInstant(29999) },
			"only a delay":                 func(h *record) { h.Phases[1].NetworkFault = history.NetworkFault{Delay: time.Second} },
		})
	}
}
