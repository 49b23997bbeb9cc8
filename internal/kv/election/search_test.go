package election

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const startedAt = hlc.Instant(time.Hour)

func newNode() Node {
	return Node{Now: startedAt, StartedAt: startedAt, PeerTimeout: time.Second, CloseInterval: 200 * time.Millisecond, ReplicaCount: 4000, CanLead: true}
}

// waitForAction advances node to the first action other than Wait.
func waitForAction(s *Search, node *Node, r Range, pace *Pace) Action {
	for {
		action, wakeAt := s.Decide(*node, r, pace)
		if action != Wait {
			return action
		}
		node.Now = wakeAt
		pace.StartTick(1)
	}
}

func TestFirstAttemptFollowsTheRankAndTheHolder(t *testing.T) {
	for name, test := range map[string]struct {
		r              Range
		expectedAction Action
		expectedDelay  time.Duration
	}{
		"holder":           {Range{IsCandidate: true, Holder: HolderSelf}, Campaign, 0},
		"second rank":      {Range{IsCandidate: true, Rank: 1, Holder: HolderFailed}, Campaign, candidateStagger + 32*time.Millisecond},
		"late failure":     {Range{IsCandidate: true, Holder: HolderFailed, HolderFailedAt: startedAt.Add(2 * time.Second)}, Campaign, 2 * time.Second},
		"unknown holder":   {Range{IsCandidate: true}, Campaign, holderPriorityPeriod + 80*time.Millisecond},
		"restarted holder": {Range{IsCandidate: true, Holder: HolderRestarted}, Campaign, holderPriorityPeriod + 80*time.Millisecond},
		"no candidate":     {Range{Holder: HolderFailed}, Probe, time.Second},
	} {
		node := newNode()
		if action := waitForAction(&Search{}, &node, test.r, &Pace{}); action != test.expectedAction || node.Now.Sub(startedAt) != test.expectedDelay {
			t.Errorf("%s: action %d follows after %v, expected %d after %v", name, action, node.Now.Sub(startedAt), test.expectedAction, test.expectedDelay)
		}
	}
}

func TestProbesDoNotDelayTheFirstCampaign(t *testing.T) {
	s, node, r, pace := &Search{}, newNode(), Range{Holder: HolderFailed}, &Pace{}
	for range 5 {
		waitForAction(s, &node, r, pace)
		s.RecordAttempt(node.Now, rand.New(rand.NewPCG(1, 2)))
	}
	r.IsCandidate = true
	if action, _ := s.Decide(node, r, pace); action != Campaign {
		t.Errorf("the action is %d, expected a campaign", action)
	}
}

func TestRetriesWaitOnlyForABurstOfCampaigns(t *testing.T) {
	for _, test := range []struct {
		campaignCount      int
		hasWaitingRequests bool
		expected           Action
	}{{500, false, Campaign}, {10_000, false, Wait}, {10_000, true, Campaign}} {
		node, r, pace := newNode(), Range{IsCandidate: true, Holder: HolderSelf, HasWaitingRequests: true}, &Pace{}
		for range test.campaignCount {
			new(Search).Decide(node, r, pace)
		}
		s := &Search{}
		node.Now, _ = s.RecordAttempt(node.Now, rand.New(rand.NewPCG(1, 2)))
		r.HasWaitingRequests = test.hasWaitingRequests
		if action, _ := s.Decide(node, r, pace); action != test.expected {
			t.Errorf("%+v: the action is %d", test, action)
		}
	}
}

func TestMovesBeyondATickWait(t *testing.T) {
	pace, grantedCount := &Pace{}, 0
	var lastDelay time.Duration
	for range 4 * movesPerTick {
		var isGranted bool
		if lastDelay, isGranted = pace.RequestMove(false); isGranted {
			grantedCount++
		}
	}
	if grantedCount != movesPerTick || lastDelay != 3*TickInterval {
		t.Errorf("%d moves are granted and the last waits %v, expected %d and three ticks", grantedCount, lastDelay, movesPerTick)
	}
}

func TestDirectCampaignsWaitForCapacityUnlessARequestWaits(t *testing.T) {
	node, r, pace := newNode(), Range{IsCandidate: true, CanCampaignDirectly: true, Holder: HolderSelf}, &Pace{}
	requireAction := func(r Range, expected Action) {
		t.Helper()
		if action, _ := new(Search).Decide(node, r, pace); action != expected {
			t.Fatalf("%+v with %d open campaigns: action %d, expected %d", r, pace.openCampaignCount, action, expected)
		}
	}
	for range maxOpenCampaignCount {
		requireAction(r, Campaign)
	}
	requireAction(r, WaitForCapacity)
	pace.RecordElection(node.Now, true)
	requireAction(r, Campaign)
	requireAction(r, WaitForCapacity)
	r.HasWaitingRequests = true
	requireAction(r, Campaign)
}

func TestReturningPeersDelayNoCampaignAndNoRetransmissionForever(t *testing.T) {
	pace, delayedCount, allowedCount := &Pace{}, 0, 0
	for now := startedAt; now < startedAt.Add(time.Minute); now = now.Add(200 * time.Millisecond) {
		if pace.ExpectExchanges(now, 250_000); now < pace.GetBurstEnd(false) {
			t.Fatalf("campaigns wait at %v", now.Sub(startedAt))
		} else if now < pace.GetRetransmissionTime(false) {
			delayedCount++
		} else {
			allowedCount++
		}
	}
	if delayedCount == 0 || allowedCount < 10 {
		t.Errorf("retransmissions wait at %d instants and proceed at %d, expected some and at least 10", delayedCount, allowedCount)
	}
}

func TestRetryWaitsForTheAnswersInTheQueue(t *testing.T) {
	s, node, r, pace := &Search{}, newNode(), Range{IsCandidate: true, Holder: HolderSelf, HasWaitingRequests: true}, &Pace{}
	node.QueueDelay = 3 * time.Second
	if action, _ := s.Decide(node, r, pace); action != Campaign {
		t.Fatalf("the first action is %d, expected a campaign", action)
	}
	retryAt, _ := s.RecordAttempt(node.Now, rand.New(rand.NewPCG(1, 2)))
	if waitForAction(s, &node, r, pace); node.Now.Sub(retryAt) != 2*node.QueueDelay {
		t.Errorf("the second campaign follows its backoff by %v, expected twice the queue delay of %v", node.Now.Sub(retryAt), node.QueueDelay)
	}
}
