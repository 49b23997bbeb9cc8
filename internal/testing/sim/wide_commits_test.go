package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	widePartCount = meta.MaxTransactionRanges
	// wideCommitCount commits fit the transaction.Window of each node.
	wideCommitCount = 8
	// maxExchangeBytes is the size of one question and its answer.
	maxExchangeBytes = 128
)

// runWideScenario has one key per range. Each commit writes one of the first keys, and reads all the others.
func runWideScenario(t *testing.T, machineCount int, script func(s *scenario)) {
	t.Helper()
	testkit.SkipIfShort(t)
	t.Parallel()
	p := newTransactionParameters(machineCount)
	p.keyCount = wideCommitCount + widePartCount - 1
	p.initialRangeCount = p.keyCount
	runScenarioSeed(t, 1, p, script)
}

func (s *scenario) newWideTransactor(commitIndex int) *transactor {
	var readKeys []oracle.KeyIndex
	for key := wideCommitCount; key < s.parameters.keyCount; key++ {
		readKeys = append(readKeys, oracle.KeyIndex(key))
	}
	return s.newPointReadTransactor(oracle.KeyIndex(commitIndex), readKeys)
}

func (s *scenario) newPointReadTransactor(writtenKey oracle.KeyIndex, readKeys []oracle.KeyIndex) *transactor {
	whole := &meta.Transaction{ReadTimestamp: s.readClusterTime(), Writes: []meta.Mutation{s.makeMutation(writtenKey)}}
	for _, key := range readKeys {
		whole.ReadKeys = append(whole.ReadKeys, key.GetKey())
	}
	return s.newTransactor(whole, s.makeTransactionHeader(), 0, 0)
}

// abandonWideCommits crashes each coordinator after its prepares. Those of an odd index lack their last part.
func (s *scenario) abandonWideCommits() (startedAt hlc.Timestamp) {
	startedAt = s.readClusterTime()
	for commitIndex := range wideCommitCount {
		s.newWideTransactor(commitIndex).sendOnlyPrepares(widePartCount - commitIndex%2)
	}
	s.runFor(300 * time.Millisecond)
	s.requirePreparedCount(0, 3*(wideCommitCount*widePartCount-wideCommitCount/2))
	return startedAt
}

func (s *scenario) requireWideCommitsDecidedAfter(duration time.Duration, startedAt hlc.Timestamp) {
	s.runFor(duration)
	s.requirePreparedCount(0, 0)
	for commitIndex := range wideCommitCount {
		isCommitted := s.model.GetVersionTimestamp(oracle.KeyIndex(commitIndex)) > startedAt
		oracle.Require(isCommitted == (commitIndex%2 == 0), "commit %d has committed: %t", commitIndex, isCommitted)
	}
}

// requireLinearInquiries allows each node exchangeCount questions per part.
func (s *scenario) requireLinearInquiries(exchangeCount int) {
	maxBytes := len(s.machines) * wideCommitCount * widePartCount * exchangeCount * maxExchangeBytes
	oracle.Require(s.inquiryBytes > 0 && s.inquiryBytes <= maxBytes, "the inquiries took %d bytes, expected 1 to %d", s.inquiryBytes, maxBytes)
}

func TestVotesOfWideCommitsAreDeletedWithOneQuestionPerNodeAndPart(t *testing.T) {
	runWideScenario(t, 3, func(s *scenario) {
		for commitIndex := range wideCommitCount {
			s.requireCommit(s.newWideTransactor(commitIndex), time.Second)
		}
		s.runFor(15 * time.Second)
		s.requireWithin(0, s.checkNoParts)
		s.requireLinearInquiries(1)
	})
}

func TestWideCommitsOfDeadCoordinatorsAreDecidedWithOneQuestionPerNodeAndVoter(t *testing.T) {
	runWideScenario(t, 6, func(s *scenario) {
		s.requireWideCommitsDecidedAfter(time.Second, s.abandonWideCommits())
		s.requireLinearInquiries(3)
	})
}

func TestWideCommitsAreDecidedAfterARestartOfAllNodes(t *testing.T) {
	runWideScenario(t, 6, func(s *scenario) {
		startedAt := s.abandonWideCommits()
		for _, m := range s.machines {
			m.restartAfter(time.Second)
		}
		s.requireWideCommitsDecidedAfter(time.Second+s.parameters.node.System.LivenessTTL+2*time.Second, startedAt)
		s.requireLinearInquiries(6)
	})
}

// No question arrives, as if the receivers were too busy to get to them.
func TestUnansweredInquiriesAreRepeatedAtABoundedRate(t *testing.T) {
	const commitCount, outage, maxBytesPerSecond = 400, 3 * time.Second, 3 << 20
	runWideScenario(t, 3, func(s *scenario) {
		for _, m := range s.machines {
			s.isolateMachine(m, 1<<meta.ChannelTransaction, outage)
		}
		// Only one part of each commit is sent, to a node that leads no other range of the commit.
		var remoteKeys []oracle.KeyIndex
		for key := range oracle.KeyIndex(s.parameters.keyCount) {
			if s.getLeaseholder(key) != s.holder {
				remoteKeys = append(remoteKeys, key)
			}
		}
		for range commitCount {
			client := s.newPointReadTransactor(remoteKeys[0], append([]oracle.KeyIndex{firstKey}, remoteKeys[1:]...))
			client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) { return client.delay, request.ID.Index == 1 }
			client.beginAttempt()
			client.isStopped = true
		}
		s.runFor(time.Second)
		s.requirePreparedCount(0, 3*commitCount)
		formerBytes := s.inquiryBytes
		s.runFor(time.Second)
		sentBytes := s.inquiryBytes - formerBytes
		oracle.Require(sentBytes > 0 && sentBytes <= maxBytesPerSecond, "the inquiries took %d bytes in a second, expected 1 to %d", sentBytes, maxBytesPerSecond)
		s.runFor(outage)
		s.requirePreparedCount(0, 0)
	})
}
