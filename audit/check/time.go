package check

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// maxClockOffset is the default clock bound, which includes the demo's offsets. A commit may be that far ahead of the cluster time.
const maxClockOffset = 500 * time.Millisecond

// isTimeOfDay reports whether the recorder's clock says which timestamps were current during call.
func (m *model) isTimeOfDay(call history.Call) bool {
	return m.TimeOfDayUntil == 0 || call.End < m.TimeOfDayUntil
}

// getStoppedTime returns for how long the monotonic clock that chose read's timestamp had not run, without a chance to learn of it.
// A Go client has its own clock, which follows the nodes only if none of theirs ran.
func (m *model) getStoppedTime(read *history.Read) (total time.Duration) {
	const heartbeatTimeout = time.Second
	for _, stop := range m.ClockStops {
		isEverywhere := len(stop.Nodes) == len(m.Nodes)
		isAffected := isEverywhere || read.Interface != history.InterfaceGo && slices.Contains(stop.Nodes, read.Gateway)
		until := stop.ReconnectAt.Add(heartbeatTimeout)
		if isEverywhere {
			until = until.Add(read.Staleness)
		}
		if isAffected && read.End >= stop.Start && read.Start <= until {
			total += time.Duration(stop.End - stop.Start)
		}
	}
	return total
}

func checkReadModes(m *model, result *Result) {
	for _, read := range m.successfulReads {
		oldest := history.Timestamp(read.Start.Add(-read.Staleness - maxClockOffset - m.getStoppedTime(read)))
		newest := history.Timestamp(read.End.Add(-read.Staleness + maxClockOffset))
		switch {
		case read.Mode == history.ModeTimestamp:
			result.addObservation(read.Timestamp == read.Bound, read)
		case read.Mode == history.ModeMinTimestamp:
			result.addObservation(read.Timestamp >= read.Bound, read)
		case !m.isTimeOfDay(read.Call): // checkStaleness needs no time of day.
		case read.Mode == history.ModeStaleness:
			result.addObservation(oldest <= read.Timestamp && read.Timestamp <= newest, read)
		case read.Mode == history.ModeMaxStaleness:
			result.addObservation(oldest <= read.Timestamp, read)
		}
	}
}

// checkStaleness measures in elapsed time, with the documented tolerance of a second and 4%.
func checkStaleness(m *model, result *Result) {
	for _, read := range m.successfulReads {
		if read.Mode == history.ModeStaleness || read.Mode == history.ModeMaxStaleness {
			m.observeRecency(result, read, read.Staleness+read.Staleness/25+time.Second+m.getStoppedTime(read))
		}
	}
}

func (m *model) isRetained(read *history.Read) bool {
	if read.BoundRequestedAt != 0 {
		return read.End < read.BoundRequestedAt.Add(m.Retention)
	}
	return m.isTimeOfDay(read.Call) && read.Bound > history.Timestamp(read.End.Add(-m.Retention+maxClockOffset))
}

func checkRetention(m *model, result *Result) {
	for i := range m.Reads {
		read := &m.Reads[i]
		if (read.Mode == history.ModeTimestamp || read.Mode == history.ModeCursor) && m.isRetained(read) {
			result.addObservation(read.Code != history.CodeHistoryCollected, read)
		}
	}
}

// checkHolds observes only the reads that the retention period no longer protects.
func checkHolds(m *model, result *Result) {
	for i := range m.Reads {
		if read := &m.Reads[i]; read.IsHeld && !m.isRetained(read) {
			result.addObservation(read.Code != history.CodeHistoryCollected, read)
		}
	}
}
