package restartcheck

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// newDescriptor returns a range with voters on the given nodes. Each replica's ID is that of its node.
func newDescriptor(generation meta.DescriptorVersion, nodeIDs ...meta.NodeID) *meta.Descriptor {
	descriptor := &meta.Descriptor{Version: generation}
	for _, nodeID := range nodeIDs {
		descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID, ID: meta.ReplicaID(nodeID)})
	}
	return descriptor
}

func getNodeOfFive(nodeID meta.NodeID) (meta.NodeRecord, bool) {
	return meta.NodeRecord{ID: nodeID, Epoch: 2, IsLive: true}, nodeID <= 5
}

func TestAwaitedVerifiersFollowTheReportedDescriptors(t *testing.T) {
	c := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(1, 1))
	requireAwaited := func(excluded meta.NodeID, expected ...meta.NodeID) {
		t.Helper()
		verifiers := c.ListVerifiers(getNodeOfFive, func(nodeID meta.NodeID) bool { return nodeID == excluded })
		if actual := c.ListAwaited(verifiers, getNodeOfFive, false); !slices.Equal(actual, expected) {
			t.Fatalf("at generation %d the awaited nodes are %v, expected %v", c.GetDescriptorVersion(), actual, expected)
		}
	}
	requireAwaited(0, 2, 3, 4, 5) // A sole voter may have added any node.
	c.AddDescriptors(newDescriptor(2, 1, 2, 3), []*meta.Descriptor{newDescriptor(3, 1, 2, 4)})
	requireAwaited(0, 2, 3, 4)
	requireAwaited(3, 2, 4)
	c.AddDescriptors(newDescriptor(4, 1, 4, 5), nil)
	c.AddDescriptors(newDescriptor(2, 1, 2, 3), nil)
	requireAwaited(0, 4, 5)
}

func TestRequestIntervalDoublesUntilAVerifierReturns(t *testing.T) {
	const minInterval, maxInterval = time.Second, 4 * time.Second
	c, now := NewCheck(meta.Replica{NodeID: 1, ID: 1}, 1, newDescriptor(1, 1, 2, 3)), hlc.Instant(time.Hour)
	for _, expected := range []time.Duration{minInterval, 2 * minInterval, maxInterval, maxInterval} {
		isDue, nextAt := c.StartRequest(now, 0, minInterval, maxInterval)
		if isDueEarly, _ := c.StartRequest(nextAt-1, 0, minInterval, maxInterval); !isDue || isDueEarly || nextAt.Sub(now) != expected {
			t.Fatalf("isDue is %t, and %t before the interval of %v has passed; expected true, false and %v", isDue, isDueEarly, nextAt.Sub(now), expected)
		}
		now = nextAt
	}
	if isDue, nextAt := c.StartRequest(now-1, now-1, minInterval, maxInterval); !isDue || nextAt.Sub(now-1) != minInterval {
		t.Errorf("after a return isDue is %t and the interval is %v, expected true and %v", isDue, nextAt.Sub(now-1), minInterval)
	}
}

func TestExclusionCountsOnlyIfTheNodeHasNotBeenLiveSinceItWasLogged(t *testing.T) {
	const absentID, loggedEpoch = 2, 3
	for epoch, expected := range map[meta.Epoch]bool{loggedEpoch: true, loggedEpoch + 1: false} {
		var e Exclusions
		e.Recover(Absences{absentID: loggedEpoch}, nil)
		e.ExcludeAllAbsent(1, func(nodeID meta.NodeID) (meta.NodeRecord, bool) {
			return meta.NodeRecord{ID: nodeID, Epoch: epoch, EndedExpiration: 1}, nodeID <= absentID
		})
		if !e.IsExcluded(absentID) || e.IsExcluded(1) || e.WasExcluded(absentID) != expected || e.IsLogged() != expected {
			t.Errorf("before epoch %d the exclusions are %+v, expected WasExcluded and IsLogged to be %t", epoch, e, expected)
		}
		if e.Readmit(absentID, meta.NodeRecord{ID: absentID, Epoch: epoch, IsLive: true}); e.IsExcluded(absentID) {
			t.Errorf("node %d is excluded although it is live in epoch %d", absentID, epoch)
		}
	}
}
