package check

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/audit/history"
)

const majorityCount = 2 // Of three voters.

// checkMajority relies on each applied write closing its own timestamp on that replica.
func checkMajority(m *model, result *Result) {
	for i := range m.Writes {
		write := &m.Writes[i]
		if len(write.LocalReadCodes) == 0 {
			continue
		}
		possibleCount := 0
		for _, code := range write.LocalReadCodes {
			if code != history.CodeNotClosed && code != history.CodeNoLocalReplica {
				possibleCount++
			}
		}
		result.addObservation(possibleCount >= majorityCount, write)
	}
}

func getEarliestCommit(write *history.Write) history.Instant {
	return max(write.Calls[0].Start, write.HeldUntil)
}

// findRange returns the indexes [start, end) in Initial of keys that certainly shared a range with key until instant.
func (m *model) findRange(key string, instant history.Instant) (start, end int) {
	isBoundary := func(index int) bool {
		splitAt, isSplit := m.Boundaries[m.Initial[index].Key]
		return isSplit && splitAt <= instant
	}
	start, _ = slices.BinarySearchFunc(m.Initial, key, func(item history.Item, key string) int { return cmp.Compare(item.Key, key) })
	end = start + 1
	for start > 0 && !isBoundary(start) {
		start--
	}
	for end < len(m.Initial) && !isBoundary(end) {
		end++
	}
	return start, end
}

// checkWritesAboveReads compares each commit with the highest read of any key of its range that ended before it.
func checkWritesAboveReads(m *model, result *Result) {
	commits := m.listCommits()
	slices.SortFunc(commits, func(a, b *version) int { return cmp.Compare(getEarliestCommit(a.Write), getEarliestCommit(b.Write)) })
	highestReads, reads := map[string]*history.Read{}, m.successfulReads
	for _, v := range commits {
		for ; len(reads) > 0 && reads[0].End < getEarliestCommit(v.Write); reads = reads[1:] {
			m.raiseHighestReads(highestReads, reads[0])
		}
		if read := highestReads[v.Write.Key]; read != nil {
			result.addObservation(v.Timestamp > read.Timestamp, v, "after", read)
		}
	}
}

func (m *model) raiseHighestReads(highestReads map[string]*history.Read, read *history.Read) {
	for _, key := range read.Keys {
		start, end := m.findRange(key, read.End)
		for _, item := range m.Initial[start:end] {
			if highest := highestReads[item.Key]; highest == nil || highest.Timestamp < read.Timestamp {
				highestReads[item.Key] = read
			}
		}
	}
}

func checkWriteOrder(m *model, result *Result) {
	for _, v := range m.listCommits() {
		start := v.Write.Calls[0].Start
		previous := m.findNewestKnown(v.Write.Key, start)
		isTimestampUnique := m.findVersion(v.Write.Key, v.Timestamp) == v
		result.addObservation(previous.Timestamp < v.Timestamp && isTimestampUnique, v, "after", previous)
	}
}

// isRecordedResult reports whether call's result is one that every repeat of write must return too.
func isRecordedResult(write *history.Write, call history.Call) bool {
	// With min_timestamp, an error may come from the clock bound, which depends on the node and the time.
	isAboveMax := call.Code == history.CodeTimestampRefused && write.MinTimestamp == 0
	return call.Code == history.CodeOK || call.Code == history.CodeConditionFailed || isAboveMax
}

func checkRepeats(m *model, result *Result) {
	for i := range m.Writes {
		write := &m.Writes[i]
		var first *history.Call
		for _, call := range write.Calls {
			switch {
			case first != nil && call.Start > first.End && call.Code == history.CodeOutcomeUnknown && m.isHealthyDuring(call):
				result.addObservation(false, write) // The first result is lost.
			case !isRecordedResult(write, call):
			case first == nil:
				first = &call
			default:
				// HTTP has no field for the timestamp of timestamp_refused.
				isComparable := call.Code != history.CodeTimestampRefused || (call.Interface == history.InterfaceHTTP) == (first.Interface == history.InterfaceHTTP)
				result.addObservation(call.Code == first.Code && (call.Timestamp == first.Timestamp || !isComparable), write)
			}
		}
	}
	for _, read := range m.successfulReads {
		for _, item := range read.Items {
			v := m.puts[keyValue{item.Key, item.Value}]
			if v != nil && v.Write != nil && len(v.Write.Calls) > 1 && read.Mode != history.ModeExport {
				result.addObservation(item.Timestamp == v.Timestamp, v, "seen again as", item)
			}
		}
	}
}

// checkRefusedWrites covers puts. A refused delete that takes effect fails the checks of P2.
func checkRefusedWrites(m *model, result *Result) {
	readers := map[keyValue]*history.Read{}
	for _, read := range m.successfulReads {
		for _, item := range read.Items {
			readers[keyValue{item.Key, item.Value}] = read
		}
	}
	for i := range m.Writes {
		write := &m.Writes[i]
		if state, _ := getOutcome(write); state == outcomeRefused && !write.IsDelete() {
			read := readers[keyValue{write.Key, write.Value}]
			result.addObservation(read == nil, write, "seen by", read)
		}
	}
}

// getConditionTimestamp returns the if_timestamp that matches v.
func (v *version) getConditionTimestamp() history.Timestamp {
	if v.Value == "" {
		return 0
	}
	return v.Timestamp
}

// couldBeCurrent reports whether call's current_timestamp can have been the key's version during write.
func (m *model) couldBeCurrent(write *history.Write, call history.Call) bool {
	oldest := m.findNewestKnown(write.Key, write.Calls[0].Start)
	isCommitted := slices.ContainsFunc(m.versions[write.Key], func(v *version) bool {
		return v.Timestamp >= oldest.Timestamp && v.getConditionTimestamp() == call.Timestamp &&
			(v.Write == nil || v.Write.Calls[0].Start < call.End)
	})
	return isCommitted || slices.ContainsFunc(m.unresolved[write.Key], func(other *history.Write) bool {
		if other.IsDelete() {
			return other.Calls[0].Start < call.End && call.Timestamp == 0
		}
		return other.Calls[0].Start < call.End && call.Timestamp > oldest.Timestamp
	})
}

func checkConditions(m *model, result *Result) {
	for _, v := range m.listCommits() {
		if v.Write.IfTimestamp != nil {
			previous := m.findVersion(v.Write.Key, v.Timestamp-1)
			result.addObservation(previous.getConditionTimestamp() == *v.Write.IfTimestamp, v, "replaced", previous)
		}
	}
	for i := range m.Writes {
		write := &m.Writes[i]
		for _, call := range write.Calls {
			if call.Code == history.CodeConditionFailed {
				result.addObservation(write.IfTimestamp != nil && *write.IfTimestamp != call.Timestamp && m.couldBeCurrent(write, call), write)
			}
		}
	}
}

func checkWriteBounds(m *model, result *Result) {
	for _, v := range m.listCommits() {
		if write := v.Write; write.MinTimestamp != 0 || write.MaxTimestamp != 0 {
			result.addObservation(v.Timestamp >= write.MinTimestamp && (write.MaxTimestamp == 0 || v.Timestamp <= write.MaxTimestamp), v)
		}
	}
}
