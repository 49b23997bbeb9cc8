package check

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// This file has the bounds for the two kinds of requests for which no system can meet a promise's ordinary limit.
// journal/late-leaseholders.md has the arguments.

const (
	// requestTimeout is the API's default.
	requestTimeout = 5 * time.Second
	// readinessTimeout is the time after which a load balancer counts a probe as failed. It is the default of Kubernetes.
	readinessTimeout = time.Second
	// maxPeerContactDelay is the time in which a node that can reach its peers again has a connection, and a message on it.
	maxPeerContactDelay = time.Second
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
	if phase.NetworkFault.IsUnbounded {
		return true
	}
	// The ordinary limit allows for a lease transfer, whose redirect adds a round.
	delay := phase.NetworkFault.Delay
	answeredAt := getAnswerDeadline(call, phase).Add(time.Duration(roundCount+1) * delay)
	hasTimedOut := min(call.End, answeredAt) >= call.Start.Add(requestTimeout)
	return delay > 0 && (isAnswered(call) || hasTimedOut) && call.End <= answeredAt.Add(delay)
}

// hasFailedReadiness reports whether a probe of the call's gateway has failed during phase, at most its ResumeTime after the call's start.
func (m *model) hasFailedReadiness(call history.Call, phase history.Phase) bool {
	return slices.ContainsFunc(m.ReadinessProbes, func(probe history.Call) bool {
		hasFailed := probe.Code != history.CodeOK || probe.End > probe.Start.Add(readinessTimeout)
		return hasFailed && probe.Gateway == call.Gateway && probe.Start >= phase.Start && probe.Start <= call.Start.Add(phase.ResumeTime)
	})
}

// getHiddenDuration returns for how long both clocks of the read's gateway had stood still, if no peer could have told it yet. Otherwise it returns zero.
func (m *model) getHiddenDuration(read *history.Read) time.Duration {
	for _, stop := range m.ClockStops {
		isThroughStoppedNode := read.Interface != history.InterfaceGo && slices.Contains(stop.Nodes, read.Gateway)
		if isThroughStoppedNode && read.End >= stop.End && read.Start <= stop.End.Add(stop.IsolationDuration+maxPeerContactDelay) {
			return stop.HiddenDuration
		}
	}
	return 0
}
