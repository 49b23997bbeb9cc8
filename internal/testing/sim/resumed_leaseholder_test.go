package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// timestampedRequest sends a request that names timestamp to the leaseholder of key 0, and passes its error or nil to done.
type timestampedRequest func(s *scenario, timestamp hlc.Timestamp, done func(*meta.Error))

func newTimestampedPut(hasRequestID bool) timestampedRequest {
	return func(s *scenario, timestamp hlc.Timestamp, done func(*meta.Error)) {
		write := s.makePut(0)
		if write.MinTimestamp = timestamp; hasRequestID {
			replaceNonce(&write, 0)
		}
		s.model.BeginWrite(write)
		s.getLeaseholder(0).getStore().Write(0, &write, func(_ hlc.Timestamp, requestErr *meta.Error) { done(requestErr) })
	}
}

func listTimestampedRequests() map[string]timestampedRequest {
	return map[string]timestampedRequest{
		"put":                   newTimestampedPut(false),
		"put with a request ID": newTimestampedPut(true),
		"commit": func(s *scenario, timestamp hlc.Timestamp, done func(*meta.Error)) {
			whole := &meta.Transaction{ReadTimestamp: timestamp, ReadKeys: [][]byte{oracle.KeyIndex(1).GetKey()}, Writes: []meta.Mutation{s.makeMutation(0)}}
			client := s.newTransactor(whole, s.makeTransactionHeader(), 0, 0)
			client.onResult = func() { done(client.err) }
			client.beginAttempt()
		},
		"read": func(s *scenario, timestamp hlc.Timestamp, done func(*meta.Error)) {
			read := meta.Read{Mode: meta.ReadExact, Timestamp: timestamp, Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
			s.getLeaseholder(0).process.startLeaseholderRead(read, done)
		},
	}
}

// runRequest returns the error of send, or nil.
func (s *scenario) runRequest(send timestampedRequest, timestamp hlc.Timestamp) (requestErr *meta.Error) {
	isAnswered := false
	send(s, timestamp, func(result *meta.Error) { requestErr, isAnswered = result, true })
	s.requireEvent(availabilityTimeout, "an answer", func() bool { return isAnswered })
	return requestErr
}

func TestResumedLeaseholderRefusesNoValidTimestamp(t *testing.T) {
	t.Parallel()
	// The shorter suspension exceeds its clock bound, but does not make the clock untrusted.
	for suspension, clockBound := range map[time.Duration]time.Duration{900 * time.Millisecond: 500 * time.Millisecond, 350 * time.Millisecond: 200 * time.Millisecond} {
		p := newParameters(3)
		p.node.Store.MaxClockOffset, p.node.System.MaxClockOffset = clockBound, clockBound
		for name, send := range listTimestampedRequests() {
			t.Run(fmt.Sprint(name, " after ", suspension), func(t *testing.T) {
				runScenario(t, p, func(s *scenario) {
					s.holdOneWay(s.findSystemLeader().machine, s.holder, 1<<meta.ChannelSystemReply, suspension+300*time.Millisecond)
					s.suspendMachine(s.holder, suspension)
					s.runFor(suspension)
					timestamp := s.follower.process.readClock().Time
					requestErr := s.runRequest(send, timestamp)
					oracle.Require(requestErr == nil || requestErr.Code == meta.CodeUnavailable, "the error is %v, expected none or unavailable", requestErr)

					s.runFor(2 * p.node.System.LivenessTTL)
					s.requireProgress()
					requestErr = s.runRequest(send, s.readClusterTime().Add(clockBound+time.Second))
					oracle.Require(requestErr != nil && requestErr.Code == meta.CodeTimestampRefused, "the error for a future timestamp is %v, expected timestamp_refused", requestErr)
				})
			})
		}
	}
}
