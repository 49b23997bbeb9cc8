package check

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// This file has the bounds for the requests through a slow gateway, for which no system can meet a promise's ordinary limit.
// journal/late-leaseholders.md has the arguments.

const (
	// requestTimeout is the API's default.
	requestTimeout = 5 * time.Second
)

// countRounds returns the documented number of rounds of requests in which a gateway answers read.
func countRounds(read *history.Read) int {
	count := 1
	if read.Mode == history.ModeStrong && (len(read.Keys) > 1 || read.Limit > 0) {
		count++ // It first chooses a timestamp.
	}
	if read.Limit > 0 {
		count++ // The page can continue past its first range.
	}
	return count
}

// isExplainedByGatewayNetwork reports whether the network of its own gateway explains a late or failed call, which needs roundCount rounds.
// The gateway must have told load balancers to avoid it.
func (m *model) isExplainedByGatewayNetwork(call history.Call, roundCount int, phase history.Phase) bool {
	if !isThroughAffectedNode(call, phase) || !m.hasFailedReadiness(call, phase) {
		return false
	}
	timeoutAt := call.Start.Add(requestTimeout)
	if phase.NetworkFault.IsUnbounded {
		return isAnswered(call) || call.End >= timeoutAt
	}
	// The ordinary limit allows for a lease transfer, whose redirect adds a round.
	delay := phase.NetworkFault.Delay
	answeredAt := getAnswerDeadline(call, phase).Add(time.Duration(roundCount+1) * delay)
	hasTimedOut := min(call.End, answeredAt) >= timeoutAt
	exceedsMaxLatency := time.Duration(roundCount+2)*delay >= maxLatency
	return exceedsMaxLatency && (isAnswered(call) || hasTimedOut) && call.End <= answeredAt.Add(delay)
}

// hasFailedReadiness reports whether a probe of the call's gateway has failed during phase, within its ResumeTime of the call's start.
// A slow success is no failure, because the fault alone causes that.
func (m *model) hasFailedReadiness(call history.Call, phase history.Phase) bool {
	return slices.ContainsFunc(m.ReadinessProbes, func(probe history.Call) bool {
		isInInterval := probe.Start >= phase.Start && time.Duration(probe.Start-call.Start).Abs() <= phase.ResumeTime
		return probe.Code != history.CodeOK && probe.Gateway == call.Gateway && isInInterval
	})
}
