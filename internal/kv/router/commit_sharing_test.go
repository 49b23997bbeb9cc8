package router_test

import (
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A node of the previous release decodes neither an addition nor meta.LockSharing.
func TestAdditionsAndSharingWaitForTheFinalizationOfTheirVersion(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		var hasSharing, hasAddition atomic.Bool
		cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			hasSharing.Store(request.Sharing != meta.SharingNone)
			hasAddition.Store(request.Part.HasAddition())
			return newCommittedVote(), nil
		})
		cluster.SetActiveVersion(clusterversion.SharedWriteLocks - 1)
		db := dialNode(t, cluster, 1)
		addition := router.CommitRequest{Writes: []router.CommitWrite{{Key: []byte("total"), IsAddition: true, Delta: 1}}}
		testkit.RequireNoError(t, commitKey(t.Context(), db, "key"))
		expectErrorText(t, getError(db.Commit(t.Context(), addition)), "tidemark upgrade finalize")
		expectEqual(t, "sharing or addition before the finalization", hasSharing.Load() || hasAddition.Load(), false)

		cluster.SetActiveVersion(clusterversion.SharedWriteLocks)
		testkit.RequireNoError(t, getError(db.Commit(t.Context(), addition)))
		expectEqual(t, "addition after the finalization", hasAddition.Load(), true)
		expectEqual(t, "sharing after the finalization", hasSharing.Load(), true)
	})
}
