package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func (s *scenario) renewReservation(priority hlc.Timestamp, keys ...oracle.KeyIndex) {
	whole, header := &meta.Transaction{}, s.makeTransactionHeader()
	for _, key := range keys {
		whole.Writes = append(whole.Writes, s.makeMutation(key))
	}
	header.MaxTimestamp = meta.RenewalMaxTimestamp
	client := s.newTransactor(whole, header, priority, meta.MinReservingConflicts)
	client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
		oracle.Require(request.HasPart(), "a renewal has sent a step of kind %d", request.Kind)
		return time.Duration(1+10*request.ID.Index) * time.Millisecond, true
	}
	client.beginAttempt()
	s.requireEvent(time.Second, "the refusal of the renewal", func() bool { return client.err != nil })
	oracle.Require(client.err.Code == meta.CodeTimestampRefused, "the renewal has error %v", client.err)
}

func TestRenewedReservationEndsWithinASecondOfItsClient(t *testing.T) {
	t.Parallel()
	for _, keys := range [][]oracle.KeyIndex{{firstKey}, {firstKey, secondKey}} {
		runScenario(t, newTransactionParameters(3), func(s *scenario) {
			s.requireLease(secondKey, s.holder)
			whole := &meta.Transaction{ReadTimestamp: s.readClusterTime()}
			for _, key := range keys {
				whole.ReadKeys, whole.Writes = append(whole.ReadKeys, key.GetKey()), append(whole.Writes, s.makeMutation(key))
			}
			s.runFor(time.Second) // The leaseholder's time can be behind ReadTimestamp.
			s.writeKeys(firstKey)
			s.requireConflict(s.newTransactor(whole, s.makeTransactionHeader(), whole.ReadTimestamp, meta.MinReservingConflicts))
			for range 20 {
				s.runFor(200 * time.Millisecond)
				s.renewReservation(whole.ReadTimestamp, keys...)
			}
			put := s.startPut(s.holder, keys[len(keys)-1])
			s.runFor(500 * time.Millisecond)
			oracle.Require(put.acknowledgedAt == 0, "the put has passed a renewed reservation")
			s.requireEvent(500*time.Millisecond, "the put", func() bool { return put.acknowledgedAt != 0 })
		})
	}
}

func TestLateRenewalReservesNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.renewReservation(s.readClusterTime().Add(-time.Second), firstKey)
		put := s.startPut(s.holder, firstKey)
		s.requireEvent(300*time.Millisecond, "the put", func() bool { return put.acknowledgedAt != 0 })
	})
}

func TestRenewalWithAPartOutsideItsRangeIsNotLogged(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		whole, header := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(firstKey), s.makeMutation(secondKey)}}, s.makeTransactionHeader()
		header.MaxTimestamp = meta.RenewalMaxTimestamp
		client := s.newTransactor(whole, header, s.readClusterTime(), meta.MinReservingConflicts)
		request := client.coordinator.BeginAttempt([]transaction.Part{{Transaction: *whole}}, s.drawNonce(), s.readClusterTime(), header.Expiration)[0]
		s.runFor(time.Second)
		var vote meta.Vote
		formerIndex := s.holder.getReplicaStatus(firstKey).AppliedIndex
		client.deliverRequest(s.holder.process, request, func(answer meta.Vote, _ *meta.Error) { vote = answer })
		s.runFor(time.Second)
		oracle.Require(vote.Kind == meta.VoteAborted && len(vote.Ranges) > 0, "the vote is %+v, expected an abort with the range's bounds", vote)
		oracle.Require(s.holder.getReplicaStatus(firstKey).AppliedIndex == formerIndex, "the renewal has a log entry after index %d", formerIndex)
	})
}
