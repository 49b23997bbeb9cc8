package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
)

// A node of the previous release would drop the stream, and get no snapshot in its place.
func TestCatchUpQueueWaitsForItsClusterVersion(t *testing.T) {
	s := openFollowerStore(t)
	for _, version := range []clusterversion.Version{clusterversion.CatchUpStreams - 1, clusterversion.CatchUpStreams} {
		s.deps.Versions = clusterversion.NewTracker(clusterversion.Range{Min: version, Max: clusterversion.Latest}, nil)
		if canQueue := s.compactor.canQueue(3); canQueue != (version == clusterversion.CatchUpStreams) {
			t.Errorf("canQueue is %t in cluster version %d", canQueue, version)
		}
	}
}
