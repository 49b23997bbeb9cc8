package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestDegradedNodeAndItsPeersReportItToTheirClients(t *testing.T) {
	t.Parallel()
	const faultDuration = 3 * time.Second
	runScenario(t, newParameters(3), func(s *scenario) {
		reports := map[*machine][]meta.NodeID{}
		for _, m := range s.machines {
			m.getStore().ObserveDegradedNodes(func(nodeIDs []meta.NodeID) { reports[m] = nodeIDs })
		}
		haveAllReported := func(expected ...meta.NodeID) bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return !slices.Equal(reports[m], expected) })
		}
		s.slowDownNetwork(s.holder, slowNetwork{delay: 300 * time.Millisecond}, faultDuration)
		s.requireEvent(2*time.Second, "the reports of the degradation", func() bool { return haveAllReported(s.holder.process.nodeID) })
		s.requireEvent(2*faultDuration+firstProbation, "the reports of the recovery", func() bool { return haveAllReported() })
	})
}
