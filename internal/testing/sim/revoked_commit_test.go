package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The router takes the result of a revocation for the outcome of the whole commit, and releases the fences of all its keys.
func TestRevocationAtTheLowestKeyReturnsTheOutcomeOfACommit(t *testing.T) {
	t.Parallel()
	const early, late, afterRecovery = time.Millisecond, 200 * time.Millisecond, 2 * time.Second
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		for _, test := range []struct {
			partDelays  [2]time.Duration
			isCommitted bool
		}{
			{[2]time.Duration{early, early}, true},
			{[2]time.Duration{early, late}, true},
			{[2]time.Duration{early, afterRecovery}, false},
			{[2]time.Duration{late, early}, false},
			{[2]time.Duration{late, late}, false},
		} {
			client := s.newPutTransactor(firstKey, secondKey)
			client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
				return test.partDelays[request.ID.Index], request.Kind == meta.StepPrepare
			}
			client.beginAttempt()
			client.isStopped = true
			s.runFor(late / 2)

			revocation := client.header
			revocation.Key, revocation.IsDelete, revocation.IsRetry, revocation.MaxTimestamp = client.whole.FindAnchor(), true, true, 1
			var timestamp hlc.Timestamp
			var requestErr *meta.Error
			leaseholder := s.machinesByNode[s.model.FindRange(revocation.Key).Leaseholder]
			leaseholder.getStore().Write(0, &revocation, func(committedAt hlc.Timestamp, err *meta.Error) { timestamp, requestErr = committedAt, err })
			s.runFor(2 * afterRecovery)

			isCommitted := client.call.HasCommitTimestamp()
			oracle.Require(isCommitted == test.isCommitted, "with the delays %v, committed is %t", test.partDelays, isCommitted)
			isRefused := requestErr != nil && requestErr.Code == meta.CodeTimestampRefused && requestErr.Timestamp != 0
			oracle.Require(isRefused != isCommitted && isCommitted == (timestamp == s.model.GetVersionTimestamp(secondKey)),
				"with the delays %v, the revocation returns %d and %v, but committed is %t", test.partDelays, timestamp, requestErr, isCommitted)
		}
	})
}
