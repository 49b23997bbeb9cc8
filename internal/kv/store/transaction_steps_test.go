package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A replica of the previous release would apply a split between the anchor and its key.
func TestShortAnchorNeedsItsClusterVersion(t *testing.T) {
	s := openFollowerStore(t)
	s.deps.Versions = clusterversion.NewTracker(
		clusterversion.Range{Min: clusterversion.ShortAnchors - 1, Max: clusterversion.Latest}, func(clusterversion.Version) error { return nil })
	request := &meta.StepRequest{
		Header: meta.Write{Key: []byte("a")},
		Step:   meta.Step{Kind: meta.StepPrepare, Part: meta.Transaction{Writes: []meta.Mutation{{Key: []byte("ab")}}}},
	}
	for _, isActive := range []bool{false, true} {
		isRefused := false
		s.ExecuteStep(1, request, func(_ meta.Vote, requestErr *meta.Error) { isRefused = requestErr.Code == meta.CodeInvalidArgument })
		if isRefused == isActive {
			t.Errorf("the step is refused: %t, while the version is active: %t", isRefused, isActive)
		}
		testkit.RequireNoError(t, s.deps.Versions.Activate(clusterversion.ShortAnchors))
	}
}
