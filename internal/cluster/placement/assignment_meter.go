package placement

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// meterPeriod is several times the duration of a move that waits for nothing but round trips between regions.
// So a node's limit grows until its assignments queue for its disk or its network, and they then last about this long.
const meterPeriod = 4 * time.Second

// AssignmentMeter counts the replica assignments that each node has recently taken part in. Its zero value is ready.
type AssignmentMeter struct {
	counts    map[meta.NodeID]float64
	updatedAt hlc.Instant
}

// RecordPlan takes the argument inFlight of a call of Plan, and its result.
func (m *AssignmentMeter) RecordPlan(inFlight, planned []meta.Assignment, now hlc.Instant) {
	factor := max(1-float64(now.Sub(m.updatedAt))/float64(meterPeriod), 0)
	counts := make(map[meta.NodeID]float64, len(m.counts))
	for nodeID, count := range m.counts {
		counts[nodeID] = count * factor
	}
	isPending := make(map[meta.RangeID]bool, len(planned))
	for _, assignment := range planned {
		isPending[assignment.RangeID] = len(assignment.Replicas) > 0
	}
	for _, assignment := range inFlight {
		if !isPending[assignment.RangeID] {
			for _, nodeID := range slices.Concat(assignment.Replicas, assignment.NonVoters) {
				counts[nodeID]++
			}
		}
	}
	m.counts, m.updatedAt = counts, now
}

// GetCount returns about the number of replica assignments on the node that have finished in the last four seconds.
func (m *AssignmentMeter) GetCount(nodeID meta.NodeID) int { return int(m.counts[nodeID]) }
