package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// failLeaseholderLink gives firstKey and secondKey different leaseholders, and cuts the link between those. With 3 machines
// each is a follower of the other's range, and with 6 they share no range.
func (s *scenario) failLeaseholderLink() {
	lastIndex := len(s.machines) - 1
	s.placeRange(firstKey, 0, 1, 2)
	s.placeRange(secondKey, lastIndex, lastIndex-1, lastIndex-2)
	s.runFor(time.Second)
	s.cutBothWays(s.machines[0], s.machines[lastIndex], allChannels, time.Hour)
}

func TestTransactionIsDecidedAcrossAFailedLink(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{3, 6} {
		runScenario(t, newTransactionParameters(machineCount), func(s *scenario) {
			s.failLeaseholderLink()
			s.newPutTransactor(firstKey, secondKey).sendOnlyPrepares(1)
			s.runFor(300 * time.Millisecond)
			preparedCount, _ := s.countParts()
			oracle.Require(preparedCount > 0, "no part is prepared")
			s.requirePreparedCount(2*time.Second, 0)
		})
	}
}

func TestVotesAreDeletedAcrossAFailedLink(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{3, 6} {
		runScenario(t, newTransactionParameters(machineCount), func(s *scenario) {
			s.failLeaseholderLink()
			s.requireCommit(s.newPutTransactor(firstKey, secondKey), availabilityTimeout)
			s.requireWithin(30*time.Second, s.checkNoParts)
		})
	}
}

func TestQueuedPartsOfADeadCoordinatorShareOneRecoveryDelay(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		for range 10 {
			s.newPutTransactor(firstKey, secondKey).sendOnlyPrepares(2)
			s.runFor(time.Millisecond)
		}
		liveClient := s.newPutTransactor(firstKey, secondKey)
		liveClient.beginAttempt()
		s.runFor(10 * time.Millisecond)
		put := s.startPut(s.holder, firstKey)
		s.requireEvent(time.Second, "the put", func() bool { return put.acknowledgedAt != 0 })
		s.requireEvent(time.Second, "the commit of the live coordinator", func() bool { return liveClient.committedAt != 0 })
	})
}

func TestTransactionWithLongRunsDoesNotStarve(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		const runDuration = 3 * time.Second
		isCommitted := false
		var repeatPut func()
		repeatPut = func() {
			s.startPut(s.holder, firstKey)
			s.scheduleEvent(200*time.Millisecond, repeatPut)
		}
		repeatPut()
		s.runTransactLoop([]oracle.KeyIndex{firstKey}, runDuration/4, s.readClusterTime(), 0, func() { isCommitted = true })
		s.requireEvent(20*runDuration, "the commit", func() bool { return isCommitted })
	})
}

// Without renewals, a leaseholder cannot tell a caller that has died from one that is still running its function.
func TestKnownIssueReservationOutlastsItsClient(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		whole := &meta.Transaction{ReadTimestamp: s.readClusterTime(), ReadKeys: [][]byte{firstKey.GetKey()}, Writes: []meta.Mutation{s.makeMutation(firstKey)}}
		s.runFor(time.Second) // The leaseholder's time can be behind ReadTimestamp.
		s.writeKeys(firstKey)
		s.requireConflict(s.newTransactor(whole, s.makeTransactionHeader(), whole.ReadTimestamp, 6))
		startedAt := s.now
		if s.writeKeys(firstKey); s.now-startedAt > time.Second {
			violation = fmt.Errorf("a put took %v after the client's last request, expected at most 1 s", s.now-startedAt)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

func (s *scenario) requireConflict(client *transactor) (key []byte, version hlc.Timestamp) {
	client.beginAttempt()
	s.requireEvent(5*time.Second, "the conflict", func() bool { return client.err != nil })
	oracle.Require(client.err.Code == meta.CodeConditionFailed, "the error is %v, expected a conflict", client.err)
	return client.err.Key, client.err.Timestamp
}

func TestRepeatedCommitNamesTheKeyOfItsFirstConflict(t *testing.T) {
	t.Parallel()
	for _, writtenKey := range []oracle.KeyIndex{firstKey, secondKey} {
		runScenario(t, newTransactionParameters(3), func(s *scenario) {
			whole := &meta.Transaction{
				ReadTimestamp: s.readClusterTime(), Writes: []meta.Mutation{s.makeMutation(writtenKey)},
				ReadSpans: []meta.Span{{Start: secondKey.GetKey(), End: thirdKey.GetKey()}},
			}
			header := s.makeTransactionHeader()
			header.Nonce, header.RequestID = 0, meta.NewRequestID(writtenKey.GetKey(), "r")
			s.runFor(time.Second) // The leaseholder's time can be behind ReadTimestamp.
			s.writeKeys(secondKey + 1)
			client := s.newTransactor(whole, header, 0, 0)
			key, version := s.requireConflict(client)
			s.writeKeys(secondKey)
			s.restartAllMachines(0)
			s.requireProgress()
			client.err, client.coordinator = nil, transaction.NewCoordinator(whole, header, 0, 0)
			repeatedKey, repeatedVersion := s.requireConflict(client)
			oracle.Require(bytes.Equal(repeatedKey, key) && repeatedVersion == version,
				"the repeat names key %q at %d, expected %q at %d", repeatedKey, repeatedVersion, key, version)
		})
	}
}
