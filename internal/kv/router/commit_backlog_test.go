package router_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// windowedLeaseholder prepares every part that its controller admits. It has no other limit.
type windowedLeaseholder struct {
	mutex      sync.Mutex
	controller flowcontrol.Controller
	updatedAt  hlc.Instant
	slots      map[meta.PartID]*flowcontrol.HeldPart
}

func (l *windowedLeaseholder) admitStep(request *meta.StepRequest) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := hlc.Instant(time.Now().UnixNano())
	if now.Sub(l.updatedAt) >= 200*time.Millisecond {
		l.updatedAt = now
		l.controller.UpdateLimits(now, 0, 100*time.Millisecond)
	}
	switch {
	case request.Kind == meta.StepDecide:
		l.slots[request.ID].Release()
		delete(l.slots, request.ID)
	case request.Kind == meta.StepQuery:
	case l.controller.Admit(flowcontrol.Request{Class: flowcontrol.ClassPart}) != nil:
		return false
	default:
		l.slots[request.ID] = l.controller.HoldPart(0, now)
	}
	return true
}

func (l *windowedLeaseholder) handleStep(request *meta.StepRequest) (meta.Vote, *meta.Error) {
	const roundTrip = 100 * time.Millisecond
	if request.Kind == meta.StepDecide {
		time.Sleep(time.Millisecond) // It must not overtake its prepare.
	}
	isAdmitted := l.admitStep(request)
	if time.Sleep(roundTrip); !isAdmitted {
		return meta.Vote{}, meta.NewError(meta.CodeOverloaded, "the window is full")
	}
	time.Sleep(roundTrip)
	return meta.Vote{Kind: meta.VotePrepared, Timestamp: hlc.FromTime(time.Now()), ValidUntil: hlc.MaxTimestamp}, nil
}

func TestBacklogOfAFailoverFailsNoCommit(t *testing.T) {
	testkit.SkipIfShort(t)
	const (
		nodeCount, rangeCount, commitsPerSecond = 9, 36, 15_000
		killAt, takeoverAt, duration, interval  = 3 * time.Second, 5 * time.Second, 7 * time.Second, 10 * time.Millisecond
	)
	config := fakecluster.Config{Regions: slices.Repeat(fakecluster.ThreeRegions, 3), SplitKeys: formatKeys(1, rangeCount)}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		for nodeID := range router.NodeID(nodeCount) {
			cluster.GetNode(nodeID + 1).HandleSteps((&windowedLeaseholder{slots: map[meta.PartID]*flowcontrol.HeldPart{}}).handleStep)
		}
		for index := range rangeCount {
			getNodeID := func(offset int) router.NodeID { return router.NodeID((index+offset)%nodeCount + 1) }
			key, successor := formatKey(index), getNodeID(1+index/nodeCount)
			cluster.MoveReplicas(key, getNodeID(0), successor, getNodeID(nodeCount-1))
			if cluster.MoveLease(key, getNodeID(0)); getNodeID(0) == nodeCount {
				time.AfterFunc(takeoverAt, func() { cluster.MoveLease(key, successor) })
			}
		}
		time.AfterFunc(killAt, cluster.GetNode(nodeCount).Kill)
		clients := []*router.Client{dialNode(t, cluster, 1), dialNode(t, cluster, 2), dialNode(t, cluster, 3)}
		var group sync.WaitGroup
		var mutex sync.Mutex
		errorCounts := map[string]int{}
		for start := time.Now(); time.Since(start) < duration; time.Sleep(interval) {
			for index := range int(commitsPerSecond * interval.Seconds() * min(time.Since(start).Seconds()/2, 1)) {
				group.Go(func() {
					var request router.CommitRequest
					for _, rangeIndex := range rand.Perm(rangeCount)[:4] {
						request.Writes = append(request.Writes, router.CommitWrite{Key: []byte(formatKey(rangeIndex))})
					}
					if _, err := clients[index%len(clients)].Commit(router.WithTimeout(t.Context(), 5*time.Second), request); err != nil {
						mutex.Lock()
						defer mutex.Unlock()
						errorCounts[err.Error()]++
					}
				})
			}
		}
		group.Wait()
		for message, count := range errorCounts {
			t.Errorf("%d commits failed with %q, expected none", count, message)
		}
	})
}
