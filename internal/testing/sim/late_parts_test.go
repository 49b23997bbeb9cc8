package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestCommitWithLatePartsSucceedsAndDelaysNoFollowerRead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		delays [3]time.Duration
		// paddingBytes is added to each part that has a delay.
		paddingBytes int
	}{
		"one small part":  {delays: [3]time.Duration{0, time.Second, 0}},
		"one large part":  {delays: [3]time.Duration{0, 2500 * time.Millisecond, 0}, paddingBytes: 40 << 10},
		"two large parts": {delays: [3]time.Duration{0, 800 * time.Millisecond, 1600 * time.Millisecond}, paddingBytes: 40 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newTransactionParameters(3), func(s *scenario) {
				whole := &meta.Transaction{}
				for index, key := range []oracle.KeyIndex{firstKey + 1, secondKey, thirdKey} {
					write := s.makeMutation(key)
					if test.delays[index] > 0 {
						write.Value = append(write.Value, make([]byte, test.paddingBytes)...)
					}
					whole.Writes = append(whole.Writes, write)
				}
				client, isSent := s.newTransactor(whole, s.makeTransactionHeader(), 0, 0), map[meta.PartID]bool{}
				client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
					if isSent[request.ID] {
						return client.delay, true
					}
					isSent[request.ID] = true
					return client.delay + test.delays[request.ID.Index], true
				}
				client.beginAttempt()
				for client.committedAt == 0 {
					s.runFor(50 * time.Millisecond)
					oracle.Require(client.attemptCount <= 2 && client.err == nil, "attempt %d has error %v, expected a commit in attempt 2", client.attemptCount, client.err)
					err := s.follower.process.checkFollowerReads()
					oracle.Require(err == nil, "follower read during attempt %d: %v", client.attemptCount, err)
				}
			})
		})
	}
}

// startSlowUpload begins a commit of three large parts, which its link carries one after the other, each in uploadDuration.
func (s *scenario) startSlowUpload(uploadDuration time.Duration) *transactor {
	whole := &meta.Transaction{}
	for _, key := range []oracle.KeyIndex{firstKey + 1, secondKey, thirdKey} {
		write := s.makeMutation(key)
		write.Value = append(write.Value, make([]byte, 40<<10)...)
		whole.Writes = append(whole.Writes, write)
	}
	header := s.makeTransactionHeader()
	header.Expiration = s.readClusterTime().Add(max(15*uploadDuration, meta.MaxNonceLifetime)) // The timeout is five times the whole upload.
	client, isSent := s.newTransactor(whole, header, 0, 0), map[meta.PartID]bool{}
	client.extraTimeout, client.getDelay = 3*uploadDuration, func(request *meta.StepRequest) (time.Duration, bool) {
		if isSent[request.ID] {
			return client.delay, true
		}
		isSent[request.ID] = true
		return time.Duration(1+request.ID.Index) * uploadDuration, true
	}
	client.beginAttempt()
	return client
}

func TestCommitWithSlowUploadsSucceedsAndDelaysNoFollowerRead(t *testing.T) {
	t.Parallel()
	for _, uploadDuration := range []time.Duration{1200 * time.Millisecond, 3 * time.Second, 6 * time.Second} {
		runScenario(t, newTransactionParameters(3), func(s *scenario) { s.requireSlowUpload(uploadDuration) })
	}
}

// requireSlowUpload requires the commit of startSlowUpload to succeed within five times its whole upload.
func (s *scenario) requireSlowUpload(uploadDuration time.Duration) {
	deadline := s.now + 15*uploadDuration
	for client := s.startSlowUpload(uploadDuration); client.committedAt == 0; s.runFor(100 * time.Millisecond) {
		oracle.Require(client.attemptCount <= 4 && client.err == nil && s.now < deadline,
			"attempt %d with uploads of %v has error %v, expected a commit in 4 attempts and by %v", client.attemptCount, uploadDuration, client.err, deadline)
		err := s.follower.process.checkFollowerReads()
		oracle.Require(err == nil, "follower read during attempt %d: %v", client.attemptCount, err)
	}
}

// With 25 s the second part finds its attempt expired, and with 40 s its nonce.
func TestCommitWithAnUploadOfOverAMinuteSucceeds(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for _, uploadDuration := range []time.Duration{25 * time.Second, 40 * time.Second} {
		runScenarioSeed(t, 0, newTransactionParameters(3), func(s *scenario) { s.requireSlowUpload(uploadDuration) })
	}
}

func TestCommitWhosePartsArriveSecondsApartSucceedsInTime(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		const uploadDuration, timeout = 3 * time.Second, 25 * time.Second
		whole := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(firstKey), s.makeMutation(secondKey)}}
		for index := range whole.Writes {
			whole.Writes[index].Value = append(whole.Writes[index].Value, make([]byte, 40<<10)...)
		}
		client := s.newTransactor(whole, s.makeTransactionHeader(), 0, 0)
		client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
			if request.Kind != meta.StepPrepare {
				return client.delay, true
			}
			return client.delay + time.Duration(request.ID.Index)*uploadDuration, true
		}
		client.beginAttempt()
		s.requireEvent(timeout, "the commit", func() bool { return client.committedAt != 0 })
	})
}

func TestScheduledPartIsRefusedSoonAfterItsDisconnection(t *testing.T) {
	t.Parallel()
	const uploadDuration = 6 * time.Second
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		client := s.startSlowUpload(uploadDuration)
		client.isSenderDisconnected = new(atomic.Bool)
		s.requireEvent(time.Minute, "the attempt with a start delay beyond the upload", func() bool { return client.attemptCount == 4 })
		s.runFor(3*uploadDuration + time.Second)
		client.isSenderDisconnected.Store(true)
		s.requireEvent(2*time.Second, "the refusal", func() bool { return client.attemptCount > 4 })
	})
}

func TestScheduledAttemptDoesNotStartAfterADisconnection(t *testing.T) {
	t.Parallel()
	const uploadDuration = 3 * time.Second
	for _, isDisconnected := range []bool{false, true} {
		runScenario(t, newTransactionParameters(3), func(s *scenario) {
			client, startDelay := s.startSlowUpload(uploadDuration), time.Duration(0)
			getUploadDelay := client.getDelay
			client.isSenderDisconnected, client.getDelay = new(atomic.Bool), func(request *meta.StepRequest) (time.Duration, bool) {
				startDelay = max(startDelay, request.GetStartDelay(s.readClusterTime()))
				return getUploadDelay(request)
			}
			oracle.Require(s.waitUntil(time.Minute, func() bool { return startDelay > 4*uploadDuration }), "the start delay is %v, expected one beyond the upload", startDelay)
			s.runFor(3*uploadDuration + time.Second)
			client.isStopped = true
			client.isSenderDisconnected.Store(isDisconnected)
			s.runFor(startDelay + meta.MaxAttemptLifetime)
			oracle.Require(client.call.HasCommitTimestamp() != isDisconnected, "HasCommitTimestamp and isDisconnected are both %v", isDisconnected)
		})
	}
}

func TestKnownIssueCommitWithAnUploadOfOverFiveMinutesNeverSucceeds(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	var violation error
	runScenarioSeed(t, 0, newTransactionParameters(3), func(s *scenario) {
		const uploadDuration = 110 * time.Second
		client := s.startSlowUpload(uploadDuration)
		if !s.waitUntil(15*uploadDuration, func() bool { return client.committedAt != 0 || client.attemptCount > 3 }) || client.committedAt == 0 {
			oracle.Require(client.attemptCount > 3, "the commit has had %d attempts and error %v, expected more attempts", client.attemptCount, client.err)
			violation = fmt.Errorf("%d attempts have failed, the last with a start delay", client.attemptCount-1)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

func TestKnownIssueCommitInOneRangeNeedsARequestIDForAnUploadOfOverAMinute(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	runCommit := func(uploadDuration time.Duration, hasRequestID bool) (violation error) {
		runScenarioSeed(t, 0, newTransactionParameters(3), func(s *scenario) {
			whole, header, timeout := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(firstKey)}}, s.makeTransactionHeader(), 5*uploadDuration
			if header.Key = whole.FindAnchor(); hasRequestID {
				replaceNonce(&header, s.readClusterTime())
			}
			header.Expiration = s.readClusterTime().Add(timeout)
			client, isSent := s.newTransactor(whole, header, 0, 0), map[meta.PartID]bool{}
			client.extraTimeout, client.getDelay = uploadDuration, func(request *meta.StepRequest) (time.Duration, bool) {
				if isSent[request.ID] {
					return client.delay, true
				}
				isSent[request.ID] = true
				return uploadDuration, true
			}
			client.beginAttempt()
			if !s.waitUntil(timeout, func() bool { return client.committedAt != 0 }) {
				violation = fmt.Errorf("no commit after %d attempts with an upload of %v and hasRequestID %v", client.attemptCount, uploadDuration, hasRequestID)
			}
		})
		return violation
	}
	testkit.RequireNoError(t, runCommit(50*time.Second, false))
	testkit.RequireNoError(t, runCommit(67*time.Second, true))
	testkit.RequireKnownIssue(t, runCommit(67*time.Second, false))
}
