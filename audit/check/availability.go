package check

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	followerStaleness = 3 * time.Second
	// maxLatency is what any request may take from its start: rounds between regions, and a lease transfer. It extends no documented time.
	maxLatency = 2 * time.Second
	// leaseDuration is how long a leaseholder relies on a heartbeat.
	leaseDuration = 3 * time.Second
)

func isFollowerRead(read *history.Read) bool {
	return read.Mode == history.ModeStaleness && read.Staleness == followerStaleness && read.Route == history.RouteNearest
}

func isDuring(call history.Call, phase history.Phase) bool {
	return call.Start >= phase.Start && call.End <= phase.End
}

func (m *model) isHealthyDuring(call history.Call) bool {
	return slices.ContainsFunc(m.Phases, func(phase history.Phase) bool { return phase.IsHealthy && isDuring(call, phase) })
}

// checkFollowerHits counts every miss of an interface as a violation if more than 1% of its reads are misses.
func checkFollowerHits(m *model, result *Result) {
	for _, api := range []history.Interface{history.InterfaceHTTP, history.InterfaceGRPC, history.InterfaceGo} {
		result.addAtP99(m.countFollowerHits(api))
	}
}

// addAtP99 adds the observations of sample, and its violations if they are more than 1% of those.
func (r *Result) addAtP99(sample Result) {
	r.ObservationCount += sample.ObservationCount
	if sample.ViolationCount*100 > sample.ObservationCount {
		r.ViolationCount, r.Examples = r.ViolationCount+sample.ViolationCount, sample.Examples
	}
}

func (m *model) countFollowerHits(api history.Interface) (result Result) {
	for i := range m.Reads {
		read := &m.Reads[i]
		if !m.isHealthyDuring(read.Call) || !isFollowerRead(read) || read.Interface != api {
			continue
		}
		isHit := read.Code == history.CodeOK && !slices.ContainsFunc(read.ServedBy, func(server history.Server) bool {
			return server.Region != m.Nodes[read.Gateway].Region
		})
		if !isHit || hasRole(read, roleFollower) {
			result.addObservation(isHit, read)
		}
	}
	return result
}

// isThroughAffectedNode reports whether call depends on a node that phase affects. The Go client depends on none.
func isThroughAffectedNode(call history.Call, phase history.Phase) bool {
	return !phase.IsTolerated && call.Interface != history.InterfaceGo && slices.Contains(phase.AffectedNodes, call.Gateway)
}

// isThroughDownNode reports whether the gateway of call is dead, paused or cut off.
func isThroughDownNode(call history.Call, phase history.Phase) bool {
	isRemoved := phase.IsLinkFailure && !slices.Contains(phase.AffectedNodes[:2], call.Gateway)
	return isThroughAffectedNode(call, phase) && (phase.IsNodeDown || phase.IsCutOff || isRemoved)
}

// findFailover returns the phase with a promise of availability in which call started, if there is one.
func (m *model) findFailover(call history.Call) (history.Phase, bool) {
	for _, phase := range m.Phases {
		if phase.ResumeTime > 0 && phase.Start <= call.Start && call.Start < phase.End {
			return phase, true
		}
	}
	return history.Phase{}, false
}

func checkReadAvailability(m *model, result *Result) {
	for i := range m.Reads {
		read := &m.Reads[i]
		phase, isPromised := m.findFailover(read.Call)
		if isPromised && isFollowerRead(read) && !isThroughDownNode(read.Call, phase) {
			// Two rounds with the longest delay end before the timeout, and a follower read needs no redirect.
			isUnavoidable := func() bool {
				return phase.NetworkFault.IsUnbounded && !isAnswered(read.Call) && m.isExplainedByGatewayNetwork(read.Call, countRounds(read), phase)
			}
			result.addBoundedObservation(read.Code == history.CodeOK, isUnavoidable, phase, read)
		}
	}
}

// checkHedging observes the 3 s gets of one key in the region of a single failed node, at timestamps that were closed before it failed.
// Its limit is below the 500 ms after which a client gives a node up, so only a hedge can meet it.
func checkHedging(m *model, result *Result) {
	const maxHedgedLatency, closedPeriod = 450 * time.Millisecond, 2 * time.Second
	var sample Result
	for i := range m.Reads {
		read := &m.Reads[i]
		phase, isPromised := m.findFailover(read.Call)
		if !isPromised || len(phase.AffectedNodes) != 1 || phase.IsTolerated || read.Start > phase.Start.Add(closedPeriod) {
			continue
		}
		isNearby := m.Nodes[read.Gateway].Region == m.Nodes[phase.AffectedNodes[0]].Region
		if isNearby && isFollowerRead(read) && len(read.Keys) == 1 && read.Limit == 0 && !isThroughAffectedNode(read.Call, phase) {
			sample.addObservation(read.End <= read.Start.Add(maxHedgedLatency), phase, read)
		}
	}
	result.addAtP99(sample)
}

func isAnswered(call history.Call) bool {
	return call.Code == history.CodeOK || call.Code == history.CodeConditionFailed || call.Code == history.CodeTimestampRefused
}

func getAnswerDeadline(call history.Call, phase history.Phase) history.Instant {
	return max(call.Start.Add(maxLatency), phase.Start.Add(phase.ResumeTime))
}

// observeResumption allows call to wait or fail until the phase's ResumeTime, and requires a prompt answer afterwards.
func (m *model) observeResumption(result *Result, call history.Call, roundCount int, request any) {
	phase, isPromised := m.findFailover(call)
	if !isPromised || isThroughDownNode(call, phase) {
		return
	}
	isValid := (isAnswered(call) || call.Start < phase.Start.Add(phase.ResumeTime)) && call.End <= getAnswerDeadline(call, phase)
	isUnavoidable := func() bool { return m.isExplainedByGatewayNetwork(call, roundCount, phase) }
	result.addBoundedObservation(isValid, isUnavoidable, phase, request)
}

func checkResumption(m *model, result *Result) {
	for i := range m.Reads {
		if read := &m.Reads[i]; read.Mode == history.ModeStrong && read.Route == history.RouteNearest {
			m.observeResumption(result, read.Call, countRounds(read), read)
		}
	}
	for i := range m.Writes {
		m.observeResumption(result, m.Writes[i].Calls[0], 1, &m.Writes[i])
	}
}

func checkCutOffRegion(m *model, result *Result) {
	for _, phase := range m.Phases {
		isInside := func(call history.Call) bool {
			return phase.IsCutOff && isDuring(call, phase) && isThroughAffectedNode(call, phase)
		}
		for i := range m.Reads {
			switch read := &m.Reads[i]; {
			case !isInside(read.Call) || read.Route != history.RouteNearest:
			case read.Mode == history.ModeMaxStaleness && read.End.Add(-read.Staleness) < phase.Start.Add(-followerStaleness):
				result.addObservation(read.Code == history.CodeOK, phase, read)
			case read.Mode == history.ModeStrong:
				mayTrustLease := read.TrustsLease && read.Start <= phase.Start.Add(leaseDuration)
				isPrompt := read.End <= max(read.Start.Add(maxLatency), phase.Start.Add(leaseDuration))
				result.addObservation((read.Code != history.CodeOK || mayTrustLease) && isPrompt, phase, read)
			}
		}
		for i := range m.Writes {
			if write := &m.Writes[i]; isInside(write.Calls[0]) {
				result.addObservation(write.Calls[0].Code != history.CodeOK, phase, write)
			}
		}
	}
}

func checkWrongClocks(m *model, result *Result) {
	for _, sample := range m.WrongClockSamples {
		result.addObservation(!sample.IsClockHealthy && sample.HasKeptEpoch, sample)
	}
}

func checkMemory(m *model, result *Result) {
	for _, sample := range m.MemorySamples {
		result.addObservation(sample.ResidentBytes <= sample.LimitBytes, sample)
	}
}

func checkRecovery(m *model, result *Result) {
	for _, phase := range m.Phases {
		if !phase.IsHealthy {
			result.addObservation(phase.RecoveryError == "", phase)
		}
	}
}
