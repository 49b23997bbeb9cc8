package restartcheck

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestOnlyAFinalAnswerCountsAmongFiveVoters(t *testing.T) {
	c, log := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(1, 1, 2, 3, 4, 5)), testLog{1}
	verifiers, relayed := c.ListVerifiers(getNodeOfFive, func(nodeID meta.NodeID) bool { return nodeID > 2 }), Position{Term: 3, Index: 9}
	for index, step := range []struct {
		status             VerifierStatus
		isAwaited, isAhead bool
		expectedTerm       meta.Term
	}{
		{VerifierStatus{Phase: PhaseCollecting}, true, false, 1},
		{VerifierStatus{Phase: PhaseCollected, Term: 3, Last: relayed}, false, true, 3},
		{VerifierStatus{Phase: PhaseCollecting}, false, true, 3},
		{VerifierStatus{Phase: PhaseCollected, Term: 4}, false, false, 3},
	} {
		c.AddAnswer(2, Report{Term: 1}, step.status, log)
		isAwaited, isAhead := slices.Contains(c.ListAwaited(verifiers, getNodeOfFive, false), 2), slices.Contains(c.ListAhead(log.GetLastPosition()), 2)
		if isAwaited != step.isAwaited || isAhead != step.isAhead || c.GetTerm() != step.expectedTerm {
			t.Errorf("after answer %d isAwaited is %t, isAhead is %t and the term is %d, expected %+v", index, isAwaited, isAhead, c.GetTerm(), step)
		}
		if status := c.BuildStatus(true); status.Last != (Position{}) {
			t.Errorf("after answer %d the check relays %+v, which no verifier's own log has", index, status.Last)
		}
	}
}

func TestAnyAnswerCountsAmongThreeVoters(t *testing.T) {
	c := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(1, 1, 2, 3))
	c.AddAnswer(2, Report{Term: 1}, VerifierStatus{Phase: PhaseCollecting}, testLog{1})
	if awaited := c.ListAwaited(c.ListVerifiers(getNodeOfFive, func(meta.NodeID) bool { return false }), getNodeOfFive, false); !slices.Equal(awaited, []meta.NodeID{3}) {
		t.Errorf("the awaited nodes are %v, expected [3]", awaited)
	}
}

// The check has never seen the joint configuration, whose quorum had a third member.
func TestOnlyAFinalAnswerCountsAfterASwap(t *testing.T) {
	c := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(1, 1, 2, 3))
	c.AddAnswer(2, Report{Term: 1}, VerifierStatus{Phase: PhaseCollected, Term: 4}, testLog{1})
	hasRemovedVoter := c.AddDescriptors(newDescriptor(3, 1, 2, 4), nil)
	c.AddAnswer(4, Report{Term: 1}, VerifierStatus{Phase: PhaseCollecting}, testLog{1})
	if !hasRemovedVoter || c.HasFinalAnswer(4) || c.GetTerm() != 4 {
		t.Errorf("hasRemovedVoter is %t, HasFinalAnswer is %t and the term is %d, expected true, false and 4", hasRemovedVoter, c.HasFinalAnswer(4), c.GetTerm())
	}
}

// Nodes 1 and 2 can have promoted the learner, and node 1 can have lost that.
func TestLearnerWaitsWhileOldDisksCanHavePromotedIt(t *testing.T) {
	learner := meta.Replica{NodeID: 4, ID: 4, Role: meta.RoleLearner}
	for phase, expected := range map[Phase][]meta.NodeID{PhaseCollecting: {2}, PhaseCollected: {2}, PhaseEnded: nil} {
		descriptor := newDescriptor(1, 1, 2, 3)
		descriptor.Replicas = append(descriptor.Replicas, learner)
		c := NewCheck(learner, 1, descriptor)
		c.AddAnswer(1, Report{Term: 1}, VerifierStatus{Phase: phase}, testLog{1})
		c.AddAnswer(3, Report{Term: 1}, VerifierStatus{Phase: PhaseEnded}, testLog{1})
		if awaited := c.ListAwaited(c.ListVerifiers(getNodeOfFive, func(meta.NodeID) bool { return false }), getNodeOfFive, false); !slices.Equal(awaited, expected) {
			t.Errorf("beside a verifier in phase %d the awaited nodes are %v, expected %v", phase, awaited, expected)
		}
	}
}

func TestLearnerWaitsForAVoterThatCanHavePromotedItWithARevokedOne(t *testing.T) {
	learner, descriptor := meta.Replica{NodeID: 4, ID: 4, Role: meta.RoleLearner}, newDescriptor(1, 1, 2, 3)
	descriptor.Replicas = append(descriptor.Replicas, learner)
	getNode := func(nodeID meta.NodeID) (meta.NodeRecord, bool) {
		return meta.NodeRecord{ID: nodeID, Epoch: 2, IsLive: nodeID != 1, IsRevoked: nodeID == 1}, nodeID <= 4
	}
	c := NewCheck(learner, 1, descriptor)
	c.AddAnswer(3, Report{Term: 1}, VerifierStatus{Phase: PhaseEnded}, testLog{1})
	if awaited := c.ListAwaited(c.ListVerifiers(getNode, func(meta.NodeID) bool { return false }), getNode, false); !slices.Equal(awaited, []meta.NodeID{2}) {
		t.Errorf("the awaited nodes are %v, expected node 2", awaited)
	}
}
