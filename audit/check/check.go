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
	{"a refused write never takes effect", checkRefusedWrites},
	{"if_timestamp", checkConditions},
	{"min_timestamp and max_timestamp of writes", checkWriteBounds},
	{"the read mode chooses the timestamp", checkReadModes},
	{"routes and served_by", checkRoutes},
	{"error codes, and HTTP and gRPC statuses", checkErrorCodes},
	{"versions stay readable for the retention period", checkRetention},
	{"a held timestamp stays readable", checkHolds},
	{"an export is a complete strong snapshot", checkExports},
	{"3 s reads continue during a failure", checkReadAvailability},
	{"writes and strong reads resume after a failure", checkResumption},
	{"a cut-off region serves only bounded reads", checkCutOffRegion},
	{"a node with a wrong clock gives up its leases", checkWrongClocks},
	{"every replica serves after healing", checkRecovery},
}

// VerifyPromises returns one result per promise.
func VerifyPromises(record *history.History) []Result {
	m := buildModel(record)
	results := make([]Result, len(promises))
	for i, promise := range promises {
		results[i].Promise = promise.name
		promise.check(m, &results[i])
	}
	return results
}
