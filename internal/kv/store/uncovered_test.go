package store

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// Node 1 is on an old disk, and has learned only from a report that node 4 has replaced a voter. Node 2 is absent.
// If its exclusion covered the replica, the next process would ask only the lagging node 3, and could win an election with it.
func TestExclusionDoesNotCoverAReplicaThatLacksItsNewestDescriptor(t *testing.T) {
	for replacedIndex := range 2 {
		stored := &meta.Descriptor{RangeID: 1, Version: 1, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}}}
		reported := &meta.Descriptor{RangeID: 1, Version: 4, Replicas: slices.Clone(stored.Replicas)}
		reported.Replicas[replacedIndex] = meta.Replica{NodeID: 4, ID: 4}
		r := &localReplica{}
		r.state, r.check = &replica.State{Descriptor: stored}, &restartCheck{Check: restartcheck.NewCheck(stored.Replicas[0], 1, stored), hasPassed: true}
		r.check.AddDescriptors(reported, nil)
		checks, absent := &restartChecks{exclusions: &restartcheck.Exclusions{}}, restartcheck.Absences{2: 5}
		if uncovered := checks.listUncovered(r, absent); !slices.Equal(uncovered, []meta.NodeID{2}) {
			t.Errorf("with the reported replicas %v, the uncovered nodes are %v, expected [2]", reported.Replicas, uncovered)
		}
		r.state.Descriptor = reported
		if uncovered := checks.listUncovered(r, absent); len(uncovered) > 0 {
			t.Errorf("with the applied replicas %v, the uncovered nodes are %v, expected none", reported.Replicas, uncovered)
		}
	}
}
