package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var testPartID = meta.PartID{Attempt: meta.AttemptID{Nonce: 7, Expiration: 100}}

func (m testMachine) expectOutcome(command Command, expected Outcome) {
	m.t.Helper()
	command.LeaseSequence = m.State.Lease.Sequence
	if results := m.applyCommand(command).Results; results[0].Outcome != expected {
		m.t.Fatalf("results are %+v, expected outcome %d", results, expected)
	}
}

func newPrepareCommand(at hlc.Timestamp) Command {
	step := meta.Step{
		Kind: meta.StepPrepare, ID: testPartID, Participants: []meta.Participant{{Anchor: []byte("a")}},
		Part: meta.Transaction{Writes: []meta.Mutation{{Key: []byte("a")}, {Key: []byte("z")}}},
	}
	write := StampedWrite{Write: meta.Write{Key: []byte("a")}, Timestamp: at, Step: &ValidatedStep{Step: step, ValidUntil: hlc.MaxTimestamp}}
	return Command{Kind: CommandWrite, Writes: []StampedWrite{write}}
}

func newDecideCommand(commitTimestamp hlc.Timestamp) Command {
	return Command{Kind: CommandResolve, Resolutions: []Resolution{{Anchor: []byte("a"), ID: testPartID, IsDecision: true, CommitTimestamp: commitTimestamp}}}
}

func TestDecidedVoteNeverChanges(t *testing.T) {
	m := newTestMachine(t)
	m.expectOutcome(newPrepareCommand(10), OutcomePrepared)
	m.expectOutcome(newDecideCommand(9), OutcomePrepared)
	m.expectOutcome(newDecideCommand(20), OutcomeAttemptCommitted)
	m.expectOutcome(newDecideCommand(0), OutcomeAttemptCommitted)
	m.expectOutcome(newPrepareCommand(21), OutcomeAttemptCommitted)
	for _, at := range []hlc.Timestamp{99, 100} {
		command := newDecideCommand(0)
		command.VoteExpiry = &VoteExpiry{IDs: []meta.PartID{testPartID}, Timestamp: at}
		m.expectOutcome(command, OutcomeAttemptCommitted)
	}
	if m.expectOutcome(newPrepareCommand(101), OutcomeAttemptExpired); len(m.data.versions) != 2 {
		t.Fatalf("%d versions are written, expected 2", len(m.data.versions))
	}
}

func TestSplitDoesNotDivideAPreparedPart(t *testing.T) {
	m := newTestMachine(t)
	m.expectOutcome(newPrepareCommand(10), OutcomePrepared)
	if !m.applyCommand(Command{Kind: CommandSplit, LeaseSequence: 1, Split: Split{Key: []byte("m"), RightID: 2, Timestamp: 11}}).IsRejected {
		t.Fatal("the split applies, expected a rejection")
	}
}

func TestSplitListsNoTimestampThatBothHalvesMayHave(t *testing.T) {
	left, right := DivideCommits([]hlc.Timestamp{3, 1, 9}, []hlc.Timestamp{2, 3}, 8)
	if !slices.Equal(left, Commits{1}) || !slices.Equal(right, Commits{2}) {
		t.Fatalf("commits are %v and %v, expected [1] and [2]", left, right)
	}
}

func TestIncrementKeepsItsSumForARetryAndRefusesAnOverflow(t *testing.T) {
	m := newTestMachine(t)
	increment := meta.Write{Key: []byte("k"), IsIncrement: true, Delta: math.MinInt64, Nonce: 1, Expiration: 100}
	first := Result{Outcome: OutcomeCommitted, Timestamp: 10, Value: math.MinInt64}
	m.expectWrite(increment, 10, first)
	records := m.AppendAllRecords(nil, clusterversion.Latest)
	*m.Machine = Machine{State: m.State}
	testkit.RequireNoError(t, m.LoadRecords(records))
	increment.IsRetry = true
	m.expectWrite(increment, 11, first)
	increment.Nonce, increment.Delta = 2, -1
	m.expectWrite(increment, 12, Result{Outcome: OutcomeOverflow, Timestamp: 10, Value: math.MinInt64})
}
