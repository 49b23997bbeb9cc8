// Package check tests a history against Tidemark's documented promises.
package check

import (
	"encoding/json"
	"fmt"

	"github.com/tidemark-db/tidemark/audit/history"
)

const maxExampleCount = 5

// Result is the outcome of one promise's check.
type Result struct {
	Promise          string
	ObservationCount int
	ViolationCount   int
	// UnavoidableCount is the number of observations that miss the promise, within a bound of unavoidable.go.
	UnavoidableCount int
	Examples         []string // The first maxExampleCount violations.
}

// addObservation counts one observation. If it violates the promise, evidence describes it.
func (r *Result) addObservation(isValid bool, evidence ...any) {
	r.ObservationCount++
	if isValid {
		return
	}
	r.ViolationCount++
	if len(r.Examples) < maxExampleCount {
		text, err := json.Marshal(evidence)
		if err != nil {
			text = fmt.Append(nil, evidence...)
		}
		r.Examples = append(r.Examples, string(text))
	}
}

// addBoundedObservation is addObservation, except that an invalid one is counted separately if isUnavoidable returns true.
func (r *Result) addBoundedObservation(isValid bool, isUnavoidable func() bool, evidence ...any) {
	if !isValid && isUnavoidable() {
		r.UnavoidableCount++
		isValid = true
	}
	r.addObservation(isValid, evidence...)
}

var promises = []struct {
	name  string
	check func(*model, *Result)
}{
	{"P1 a read sees every write acknowledged before it", checkAcknowledgedWrites},
	{"P1 an acknowledged write is applied on a majority", checkMajority},
	{"P2 a follower returns the data at its timestamp", checkFollowerReads},
	{"P2 a leaseholder returns the data at its timestamp", checkLeaseholderReads},
	{"P3 no commit at or below a read of the range", checkWritesAboveReads},
	{"P4 healthy followers serve 99% of 3 s reads", checkFollowerHits},
	{"P5 one timestamp across ranges", checkMultiRangeReads},
	{"P5 one timestamp across the pages of a scan", checkPages},
	{"P5 strong reads are linearizable per key", checkStrongReads},
	{"P5 writes are linearizable per key", checkWriteOrder},
	{"P5 a repeated request_id has one effect and result", checkRepeats},
	{"P6 a scan has exactly the transactions at or below it", checkAtomicVisibility},
	{"P6 transfers keep the sum of the accounts", checkBalances},
	{"P6 no lost update", newSerializabilityCheck(history.KindTransfer)},
	{"P6 no write skew", newSerializabilityCheck(history.KindWriteSkew)},
	{"P6 no phantom", newSerializabilityCheck(history.KindPhantom)},
	{"P6 a repeated commit has one result", checkRepeatedCommits},
	{"an addition has no conflict, and follows earlier commits", checkAdditions},
	{"an aggregate equals the rows at its timestamp", checkAggregates},
	{"Transact sees every write acknowledged before it", checkReadOnlyTransactions},
	{"a watch from now misses no later write", checkWatchCompleteness},
	{"a watch delivers only committed writes", checkWatchedChanges},
	{"one caller's writes have rising timestamps", checkCallerOrder},
	{"a write does not start after its caller has gone", checkAbandonedWrites},
	{"a refused write never takes effect", checkRefusedWrites},
	{"if_timestamp", checkConditions},
	{"min_timestamp and max_timestamp of writes", checkWriteBounds},
	{"the read mode chooses the timestamp", checkReadModes},
	{"a stale read misses no write older than its staleness", checkStaleness},
	{"an exact staleness is kept without the time of day", checkMinimumAge},
	{"routes and served_by", checkRoutes},
	{"error codes, and HTTP and gRPC statuses", checkErrorCodes},
	{"versions stay readable for the retention period", checkRetention},
	{"a held timestamp stays readable", checkHolds},
	{"an export is a complete and recent snapshot", checkExports},
	{"a backup restores a complete and recent snapshot", checkBackups},
	{"a delayed command undoes no later one", checkDelayedCommands},
	{"a ready node has caught up", checkReadiness},
	{"a client stops after a rollback", checkRollbacks},
	{"3 s reads continue during a failure", checkReadAvailability},
	{"99% of the reads around a failed node are hedged in time", checkHedging},
	{"writes and strong reads resume after a failure", checkResumption},
	{"a cut-off region serves only bounded reads", checkCutOffRegion},
	{"a node reports a wrong clock, and keeps its epoch", checkWrongClocks},
	{"clients cannot exhaust a node's memory", checkMemory},
	{"recover keeps what it reports as complete", checkDisasterRecovery},
	{"every replica serves after healing", checkRecovery},
}

// VerifyPromises returns one result per promise, for all records together.
func VerifyPromises(records ...*history.History) []Result {
	results := make([]Result, len(promises))
	for _, record := range records {
		m := buildModel(record)
		for i, promise := range promises {
			results[i].Promise = promise.name
			promise.check(m, &results[i])
		}
	}
	return results
}
