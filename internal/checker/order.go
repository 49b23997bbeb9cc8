package checker

import (
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tidemark-db/tidemark/internal/sample"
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

// Porcupine's search is exponential, so it gets the short histories only, and a time budget.
const (
	maxPorcupineEvents        = 500
	porcupineTimePerPartition = 200 * time.Millisecond
)

type registerState struct {
	isKnown, isPresent bool
	id                 sample.WriteID
}

// registerModel is a register whose initial state is whatever the first read finds.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(registerState), input.(*event)
		next := registerState{isKnown: true, isPresent: operation.hasAnyFlag(flagPresent)}
		if next.isPresent {
			next.id = operation.id
		}
		return operation.hasAnyFlag(flagWrite) || !current.isKnown || current == next, next
	},
}

// checkWithPorcupine is an independent check of linearizability that uses no timestamp of the store.
// It covers keys that were both written and read strongly, and subtracts its run time from *budget.
func checkWithPorcupine(events []event, budget *time.Duration, result *Result) *Violation {
	strongCount, writeCount := 0, 0
	for i := range events {
		if events[i].hasAnyFlag(flagWrite) {
			writeCount++
		} else if events[i].hasAnyFlag(flagStrong) && !events[i].hasAnyFlag(flagReadBack) {
			strongCount++
		}
	}
	if *budget <= 0 || strongCount == 0 || writeCount == 0 || strongCount+writeCount > maxPorcupineEvents {
		return nil
	}
	var operations []porcupine.Operation
	for i := range events {
		if e := &events[i]; e.hasAnyFlag(flagWrite|flagStrong) && !e.hasAnyFlag(flagFailed) {
			operation := porcupine.Operation{Input: e, Call: int64(e.Invoked), Return: int64(e.Returned)}
			if e.hasAnyFlag(flagOutcomeUnknown) {
				operation.Return = int64(endOfTime)
			}
			operations = append(operations, operation)
		}
	}
	start := time.Now()
	verdict := porcupine.CheckOperationsTimeout(registerModel, operations, *budget)
	*budget -= time.Since(start)
	switch verdict {
	case porcupine.Illegal:
		return newViolation(NotLinearizable, "Porcupine found no order for %d strong reads and writes", len(operations))
	case porcupine.Ok:
		result.PorcupineKeyCount++
	case porcupine.Unknown:
	}
	return nil
}
