package peerhealth

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	normalRoundTrip = 60 * time.Millisecond
	slowDuration    = 400 * time.Millisecond
)

// evaluatedNode is a node and its peers. Each interval repeats service, and each peer's status and link delay.
type evaluatedNode struct {
	DegradationDetector
	now      hlc.Instant
	service  Service
	peers    []*Peer
	statuses []Status
	delays   []time.Duration
	// backlogs holds by how many intervals the Raft messages of the first peers are late.
	backlogs []int
}

func newEvaluatedNode(peerCount int) *evaluatedNode {
	n := &evaluatedNode{now: start, statuses: make([]Status, peerCount), delays: make([]time.Duration, peerCount)}
	for range peerCount {
		n.peers = append(n.peers, &Peer{state: StateServing})
	}
	n.runUntilChange(time.Second)
	return n
}

// runUntilChange returns the time until the verdict has changed, or timeout.
func (n *evaluatedNode) runUntilChange(timeout time.Duration) (elapsed time.Duration) {
	for elapsed < timeout {
		elapsed, n.now, n.Current = elapsed+interval, n.now.Add(interval), n.service
		for i, status := range n.statuses {
			status.SentAt, status.ClockLead = n.now, -normalRoundTrip-n.delays[i]
			if i < len(n.backlogs) {
				status.RaftSequence = n.peers[i].Status.RaftSequence + 1
				n.peers[i].RaftStream.RecordReceipt(MessageSequence(max(int(status.RaftSequence)-n.backlogs[i], 0)), minProgressBytes)
			}
			n.peers[i].RecordStatus(DecodeStatus(wire.NewDecoder(status.AppendTo(nil))), n.now)
		}
		if n.FinishInterval(n.peers, n.now) {
			break
		}
	}
	return elapsed
}

func (n *evaluatedNode) delayLinks(count int) {
	for i := range count {
		n.delays[i] = slowDuration
	}
}

func (n *evaluatedNode) stallStreams(regions ...meta.Region) {
	for i, region := range regions {
		n.peers[i].Region, n.statuses[i].RaftDelay = region, slowDuration
	}
}

func (n *evaluatedNode) setStatuses(count int, status Status) {
	for i := range count {
		n.statuses[i] = status
	}
}

func TestOnlyAnOutlierIsDegraded(t *testing.T) {
	slowSync, impaired := Service{CauseSync: slowDuration}, Status{IsDegraded: true, IsImpaired: true}
	for name, test := range map[string]struct {
		peerCount int
		impair    func(*evaluatedNode)
		// expected is the name of the cause, or empty.
		expected string
	}{
		"healthy":                         {6, func(*evaluatedNode) {}, ""},
		"slow syncs":                      {2, func(n *evaluatedNode) { n.service = slowSync }, "sync"},
		"slow applies":                    {6, func(n *evaluatedNode) { n.service[CauseApply] = slowDuration }, "apply"},
		"late timers, and so syncs":       {6, func(n *evaluatedNode) { n.service = Service{slowDuration, slowDuration} }, "cpu"},
		"syncs that wait for a processor": {2, func(n *evaluatedNode) { n.service = Service{45 * time.Millisecond, 200 * time.Millisecond} }, ""},
		"syncs within two round trips":    {2, func(n *evaluatedNode) { n.service[CauseSync] = 2*normalRoundTrip - 1 }, ""},
		"the slowest of three busy disks": {2, func(n *evaluatedNode) {
			n.service = slowSync
			n.setStatuses(2, Status{Service: Service{CauseSync: slowDuration / 4}})
		}, ""},
		"far slower than busy disks": {2, func(n *evaluatedNode) {
			n.service = slowSync
			n.setStatuses(2, Status{Service: Service{CauseSync: slowDuration / 10}})
		}, "sync"},
		"low disk":                    {6, func(n *evaluatedNode) { n.IsDiskLow = true }, "space"},
		"most links delayed":          {6, func(n *evaluatedNode) { n.delayLinks(4) }, "network"},
		"links to one region delayed": {6, func(n *evaluatedNode) { n.delayLinks(3) }, ""},
		"stalls to two regions":       {4, func(n *evaluatedNode) { n.stallStreams("a", "b") }, "network"},
		"stalls to one region":        {4, func(n *evaluatedNode) { n.stallStreams("a", "a") }, ""},
		"stalls to two of six peers":  {6, func(n *evaluatedNode) { n.stallStreams("a", "b") }, ""},
		"behind two busy streams":     {2, func(n *evaluatedNode) { n.backlogs = []int{10, 10} }, "network"},
		"behind one busy stream":      {2, func(n *evaluatedNode) { n.backlogs = []int{10, 0} }, ""},
		"a short way behind":          {2, func(n *evaluatedNode) { n.backlogs = []int{4, 4} }, ""},
		"as far behind as the peers": {2, func(n *evaluatedNode) {
			n.backlogs = []int{10, 10}
			n.setStatuses(2, Status{Service: Service{CauseNetwork: minBacklog}})
		}, ""},
		"the whole region's delayed": {6, func(n *evaluatedNode) { n.delayLinks(6); n.setStatuses(6, Status{RegionRoundTrip: slowDuration}) }, ""},
		"below the threshold":        {6, func(n *evaluatedNode) { n.service[CauseSync] = causes[CauseSync].threshold - 1 }, ""},
		"half of the peers as slow":  {6, func(n *evaluatedNode) { n.service = slowSync; n.setStatuses(3, Status{Service: slowSync}) }, ""},
		"an overload of all nodes": {6, func(n *evaluatedNode) {
			n.delayLinks(6)
			n.setStatuses(6, Status{Service: Service{CauseCPU: 90 * time.Millisecond}})
		}, ""},
		"short of CPU while a peer starts": {2, func(n *evaluatedNode) {
			n.service[CauseCPU] = slowDuration
			n.setStatuses(1, Status{IsStarting: true})
		}, ""},
		"slow syncs while a peer starts": {2, func(n *evaluatedNode) { n.service = slowSync; n.setStatuses(1, Status{IsStarting: true}) }, "sync"},
		"a single peer":                  {1, func(n *evaluatedNode) { n.service = slowSync }, ""},
		"starting":                       {6, func(n *evaluatedNode) { n.service, n.IsStarting = slowSync, true }, ""},
		"two of seven nodes degraded":    {6, func(n *evaluatedNode) { n.service = slowSync; n.setStatuses(2, impaired) }, "sync"},
		"one of three nodes degraded":    {2, func(n *evaluatedNode) { n.service = slowSync; n.setStatuses(1, impaired) }, ""},
		"both peers on probation":        {2, func(n *evaluatedNode) { n.service = slowSync; n.setStatuses(2, Status{IsDegraded: true}) }, "sync"},
		"restarted behind a slow link": {2, func(n *evaluatedNode) {
			n.peers = []*Peer{{state: StateServing}, {state: StateServing}}
			n.delayLinks(2)
			n.setStatuses(2, Status{Baseline: normalRoundTrip})
		}, "network"},
	} {
		n, actual := newEvaluatedNode(test.peerCount), ""
		test.impair(n)
		if n.runUntilChange(2*time.Second + time.Duration(len(n.backlogs))*minBacklog); n.IsDegraded() {
			actual = n.GetDegradation().Cause.String()
		}
		if elapsed := n.runUntilChange(time.Minute); actual != test.expected || elapsed != time.Minute {
			t.Errorf("%s: the cause is %q for %v, expected %q for a minute", name, actual, elapsed, test.expected)
		}
	}
}

func TestStallOfASecondIsNoDegradation(t *testing.T) {
	n := newEvaluatedNode(2)
	for range 10 {
		for _, duration := range []time.Duration{time.Second, 0} {
			if n.service[CauseSync] = duration; n.runUntilChange(time.Second) != time.Second || n.IsDegraded() {
				t.Fatalf("the node is degraded: %v", n.GetDegradation())
			}
		}
	}
}

func TestProbationStartsBelowHalfOfTheLimitAndDoublesWithEachRelapse(t *testing.T) {
	n := newEvaluatedNode(2)
	for _, step := range []struct{ healthyDuration, expected time.Duration }{
		{0, minProbation}, {time.Minute, 2 * minProbation}, {0, 4 * minProbation}, {relapseWindow, minProbation},
	} {
		n.runUntilChange(step.healthyDuration)
		n.service[CauseSync] = slowDuration
		n.runUntilChange(time.Minute)
		n.service[CauseSync] = 2 * normalRoundTrip * 3 / 4
		if n.runUntilChange(time.Hour); !n.IsDegraded() {
			t.Fatalf("the node has recovered with syncs of %v", n.service[CauseSync])
		}
		n.service[CauseSync] = 0
		if actual := n.runUntilChange(time.Hour); actual < step.expected || actual > step.expected+historyLength*interval {
			t.Errorf("after %v of health the probation took %v, expected %v", step.healthyDuration, actual, step.expected)
		}
	}
}

func TestFalseSamplesDoNotLowerTheBaseline(t *testing.T) {
	var link roundTrips
	for _, sample := range []time.Duration{normalRoundTrip, normalRoundTrip, normalRoundTrip, 1, 1, normalRoundTrip, -time.Hour, 1, 1} {
		link.addSample(sample, 0, true)
	}
	if link.baseline != normalRoundTrip {
		t.Errorf("the baseline is %v, expected %v", link.baseline, normalRoundTrip)
	}
}

func TestLeasesLeaveALateNodeAsFastAsItIsWorseThanItsPeers(t *testing.T) {
	for _, test := range []struct {
		name                   string
		lateness, peerLateness time.Duration
		minShare, maxShare     float64
	}{
		{"burst", 65 * time.Millisecond, 15 * time.Millisecond, 0.1, 0.3},
		{"starved node", 90 * time.Millisecond, time.Millisecond, 1, 1},
		{"starved node among busy peers", 90 * time.Millisecond, 12 * time.Millisecond, 1, 1},
	} {
		n := newEvaluatedNode(4)
		n.setStatuses(4, Status{Service: Service{CauseCPU: test.peerLateness}})
		n.service[CauseCPU] = test.lateness
		n.runUntilChange(time.Minute)
		n.runUntilChange(4 * time.Second)
		share := n.GetShedShare()
		if share < test.minShare || share > test.maxShare || n.ExpectsToShedAll() != (share == 1) {
			t.Errorf("%s: the share after 4s is %.2f, expected %.2f to %.2f; ExpectsToShedAll is %t", test.name, share, test.minShare, test.maxShare, n.ExpectsToShedAll())
		}
		if !n.CanRelieve(&Service{CauseCPU: test.peerLateness}) || n.CanRelieve(&Service{CauseCPU: test.lateness / 2}) {
			t.Errorf("%s: expected a lease to go to a peer that is late by %v, and to none that is late by %v", test.name, test.peerLateness, test.lateness/2)
		}
		n.service[CauseCPU] = test.peerLateness
		if n.runUntilChange(2 * time.Second); !n.IsDegraded() || n.GetShedShare() != 0 || n.ExpectsToShedAll() {
			t.Errorf("%s: after the cause, IsDegraded is %t and the share is %.2f; expected a probation without moves", test.name, n.IsDegraded(), n.GetShedShare())
		}
	}
}
