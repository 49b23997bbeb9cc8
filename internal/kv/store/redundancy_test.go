package store

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// smallCluster is a Cluster that supports only GetRedundancy.
type smallCluster struct{ Cluster }

func (smallCluster) GetRedundancy() meta.Redundancy { return meta.RedundancyWaived }

func TestWaiverOfRedundancyEndsWithTheHeartbeat(t *testing.T) {
	s := openFollowerStore(t)
	s.deps.Cluster = smallCluster{}
	for validity, expected := range map[time.Duration]bool{time.Second: true, 0: false} {
		s.health.liveness.ValidUntil = s.now.Add(validity)
		if actual := s.availability.isRedundantEnough(s.replicas.GetReplica(1)); actual != expected {
			t.Errorf("isRedundantEnough is %t with a heartbeat that is valid for %v, expected %t", actual, validity, expected)
		}
	}
}
