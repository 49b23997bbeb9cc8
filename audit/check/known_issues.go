package check

import (
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// knownFailoverExcess bounds the known issue that a failover ends after its documented time.
const knownFailoverExcess = 500 * time.Millisecond

// isThroughSlowNetwork identifies the known issue that a gateway's degraded network fails its own requests.
func isThroughSlowNetwork(call history.Call, phase history.Phase) bool {
	return phase.IsNetworkDegraded && isThroughAffectedNode(call, phase)
}

// addKnownObservation is addObservation, but counts a violation as expected if isKnownIssue.
func (r *Result) addKnownObservation(isValid, isKnownIssue bool, evidence ...any) {
	if !isValid && isKnownIssue {
		r.ExpectedCount++
	}
	r.addObservation(isValid || isKnownIssue, evidence...)
}
