package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/election"
)

func TestRetransmissionsWaitOnlyForABurstOfCampaigns(t *testing.T) {
	for _, test := range []struct {
		campaignCount     int
		waiting           *waitingRequests
		isExpectedWaiting bool
	}{{500, nil, false}, {10_000, nil, true}, {10_000, &waitingRequests{}, false}} {
		s := openFollowerStore(t)
		node, candidacy := election.Node{Now: s.now, CanLead: true}, election.Range{IsCandidate: true, Holder: election.HolderSelf, HasWaitingRequests: true}
		for range test.campaignCount {
			new(election.Search).Decide(node, candidacy, &s.scheduler.pace)
		}
		r := s.replicas.GetReplica(1)
		r.waiting = test.waiting
		if isWaiting := s.elector.waitForCampaignBurst(r); isWaiting != test.isExpectedWaiting {
			t.Errorf("%+v: waitForCampaignBurst returns %t", test, isWaiting)
		}
	}
}
