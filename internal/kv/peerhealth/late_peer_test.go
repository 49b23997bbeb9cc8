package peerhealth

import (
	"testing"
	"time"
)

func (n *evaluatedNode) detectLatePeers(intervalCount int) (lateCount int) {
	for i := range n.statuses {
		n.statuses[i].Timeout = time.Second
	}
	for range intervalCount {
		n.runUntilChange(interval)
		DetectLatePeer(n.peers, n.now)
	}
	return countPeers(n.peers, (*Peer).IsLate)
}

func TestOnlyADispensablePeerIsLate(t *testing.T) {
	for name, test := range map[string]struct {
		edit                         func(*evaluatedNode)
		intervalCount, expectedCount int
	}{
		"one delayed link":         {func(*evaluatedNode) {}, 2, 1},
		"a single sample":          {func(*evaluatedNode) {}, 1, 0},
		"two delayed links":        {func(n *evaluatedNode) { n.delays[1] = lateDelay }, 5, 0},
		"another peer has failed":  {func(n *evaluatedNode) { n.peers[1].SetState(StateFailed, n.now) }, 5, 0},
		"another peer is starting": {func(n *evaluatedNode) { n.statuses[1].IsStarting = true }, 5, 0},
		"the peer is short of CPU": {func(n *evaluatedNode) { n.statuses[0].Service[CauseCPU] = slowDuration }, 5, 0},
	} {
		n := newEvaluatedNode(4)
		n.delays[0] = time.Second
		test.edit(n)
		if count := n.detectLatePeers(test.intervalCount); count != test.expectedCount {
			t.Errorf("%s: %d peers are late; expected %d", name, count, test.expectedCount)
		}
	}
}

func TestLatenessOutlastsTheDelayUnlessThePeerIsNeeded(t *testing.T) {
	n := newEvaluatedNode(2)
	n.delays[0] = time.Second
	n.detectLatePeers(minLateIntervalCount)
	n.delays[0] = 0
	if n.detectLatePeers(2) != 1 {
		t.Error("the verdict has ended with the delay")
	}
	if n.peers[1].SetState(StateFailed, n.now); n.detectLatePeers(1) != 0 {
		t.Error("the only live peer is late")
	}
	n.peers[1].SetState(StateServing, n.now)
	if n.detectLatePeers(int(FailureGracePeriod/interval)) != 0 || !n.peers[0].IsOnProbation(n.now) {
		t.Error("expected only a probation after FailureGracePeriod")
	}
}
