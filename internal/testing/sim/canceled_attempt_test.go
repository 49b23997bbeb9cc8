package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestScheduledAttemptDoesNotStartAfterACancellation(t *testing.T) {
	t.Parallel()
	// The queries precede the expiration by more than the tolerance of CheckLifetime.
	const uploadDuration = 3 * time.Second
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		client, startDelay := s.startSlowUpload(uploadDuration), time.Duration(0)
		getUploadDelay := client.getDelay
		client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
			if startDelay = max(startDelay, request.GetStartDelay(s.readClusterTime())); startDelay > 3*uploadDuration {
				return client.delay, true
			}
			return getUploadDelay(request)
		}
		oracle.Require(s.waitUntil(2*time.Minute, func() bool { return startDelay > 3*uploadDuration }), "the start delay is %v, expected one beyond the upload", startDelay)
		s.runFor(time.Second)
		client.sendRequests(client.coordinator.CancelScheduledAttempt())
		client.isStopped = true
		s.runFor(startDelay + meta.MaxAttemptLifetime)
		oracle.Require(!client.call.HasCommitTimestamp(), "the attempt with a start delay of %v has committed after its cancellation", startDelay)
	})
}
