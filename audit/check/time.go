package check

import (
	"cmp"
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

// trustsStoppedClock reports whether read has relied on a lease that its holder measured on a monotonic clock that had stopped.
func (m *model) trustsStoppedClock(read *history.Read) bool {
	return read.TrustsLease && slices.ContainsFunc(m.ClockStops, func(stop history.ClockStop) bool {
		return read.End >= stop.Start && read.Start <= stop.End.Add(leaseDuration)
	})
}

// getStalenessTolerance returns the documented error of a staleness, in either direction.
func getStalenessTolerance(staleness time.Duration) time.Duration { return time.Second + staleness/25 }

// checkReadModes allows a read to be too recent by the documented tolerance only around a fault, which can step the cluster time.
func checkReadModes(m *model, result *Result) {
	for _, read := range m.successfulReads {
		oldest := history.Timestamp(read.Start.Add(-read.Staleness - maxClockOffset))
		newest := history.Timestamp(read.End.Add(-read.Staleness + maxClockOffset))
		if read.Mode == history.ModeStaleness && read.Timestamp > newest && !m.isHealthyDuring(read.Call) {
			newest = history.Timestamp(read.End.Add(-read.Staleness + getStalenessTolerance(read.Staleness)))
		}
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
			m.observeRecency(result, read, read.Staleness+getStalenessTolerance(read.Staleness))
		}
	}
}

// checkMinimumAge requires that a read with a staleness is that far below the cluster time, within the documented second and 4%.
// Unlike checkReadModes, it takes that time from a commit. Nodes take a step up to a second apart, so the commit is at least that much later.
func checkMinimumAge(m *model, result *Result) {
	commits := m.listCommits()
	slices.SortFunc(commits, func(a, b *version) int { return cmp.Compare(a.Write.Calls[0].Start, b.Write.Calls[0].Start) })
	for _, read := range m.successfulReads {
		for len(commits) > 0 && commits[0].Write.Calls[0].Start <= read.End.Add(time.Second) {
			commits = commits[1:]
		}
		if read.Mode == history.ModeStaleness && len(commits) > 0 {
			elapsed := time.Duration(commits[0].Write.Calls[0].Start - read.End)
			age := time.Duration(commits[0].Timestamp-read.Timestamp) - elapsed + elapsed/25
			result.addObservation(age >= read.Staleness-time.Second, read, "before", commits[0])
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
