package checker

import (
	"sort"
)

// checkRealTimeOrder decides linearizability in linear time. The timeline is the only candidate order
// (each write, then its strong reads), and it is valid unless an operation returned before an earlier one was invoked.
func checkRealTimeOrder(timeline []version) *Violation {
	firstLater := &event{Interval: Interval{Returned: endOfTime}}
	for i := len(timeline) - 1; i >= 0; i-- {
		v := &timeline[i]
		for _, step := range [...]struct{ lastInvoked, firstReturned *event }{{v.lastInvoked, v.firstReturned}, {&v.write, &v.write}} {
			if step.lastInvoked == nil {
				continue
			}
			if firstLater.Returned < step.lastInvoked.Invoked {
				kind := NotLinearizable
				if step.lastInvoked.hasAnyFlag(flagReadBack) {
					kind = LostWrite
				}
				return newViolation(kind, "%v is ordered before %v, which had already returned", step.lastInvoked, firstLater)
			}
			if step.firstReturned.Returned < firstLater.Returned {
				firstLater = step.firstReturned
			}
		}
	}
	return nil
}

// checkFailedConditions requires of each write that failed with condition_failed that some version
// other than the required one can have been current during the call. The timeline is in real-time order.
func checkFailedConditions(timeline []version, failures []*event) *Violation {
	if len(failures) == 0 {
		return nil
	}
	// currentBy[i] is the time by which version i, or a later one, was certainly current.
	currentBy := make([]Time, len(timeline))
	for i, earliest := len(timeline)-1, endOfTime; i >= 0; i-- {
		earliest = min(earliest, timeline[i].write.Returned)
		if read := timeline[i].firstReturned; read != nil {
			earliest = min(earliest, read.Returned)
		}
		currentBy[i] = earliest
	}
	for _, failure := range failures {
		first := sort.Search(len(timeline), func(i int) bool { return currentBy[i] >= failure.Invoked }) - 1
		isExplained := false
		for i := max(first, 0); i < len(timeline) && timeline[i].write.Invoked <= failure.Returned && !isExplained; i++ {
			isExplained = timeline[i].getTimestamp() != failure.version
		}
		if !isExplained {
			return newViolation(WrongCondition, "%v failed with if_timestamp %v, which was current throughout", failure, failure.version)
		}
	}
	return nil
}
