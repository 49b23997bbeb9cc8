package discovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// JoinCluster cannot create the cluster while it waits for its own call.
func TestCoordinatorHoldsOnlyTheJoinsOfOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self := system.JoinRequest{StoreID: system.StoreID{1}, Region: "us-east", Address: "first:7400"}
		other := system.JoinRequest{StoreID: system.StoreID{2}, Region: "us-east", Address: "second:7400"}
		s := &Service{config: Config{Self: self, Versions: clusterversion.NewVolatileTracker()}}
		_, err := s.Reserve(t.Context(), &tidemarkv1.ReserveRequest{CoordinatorAddress: self.Address})
		testkit.RequireNoError(t, err)
		for candidate, expected := range map[system.JoinRequest]time.Duration{self: 0, other: maxHeldJoinDuration} {
			startTime := time.Now()
			_, err := s.Join(t.Context(), &tidemarkv1.JoinRequest{Candidate: encodeCandidate(candidate), Versions: s.config.Versions.GetRange().ToProto()})
			if elapsed := time.Since(startTime); err == nil || elapsed != expected {
				t.Errorf("the join of %s returned %v after %v, expected an error after %v", candidate.Address, err, elapsed, expected)
			}
		}
	})
}
