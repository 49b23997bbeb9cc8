package oracle

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Node 1 acknowledges a write that node 2 has applied, while node 4 replaces node 2.
func TestAcknowledgementNeedsAMajorityOfTheVotersOfItsMoment(t *testing.T) {
	for _, isAppliedBeforeChange := range []bool{true, false} {
		model := NewModel(1, 0, nil)
		checker, call := model.NewProcessChecker(1), model.BeginWrite(meta.Write{Key: KeyIndex(0).GetKey()})
		setVoters := func(nodeIDs ...meta.NodeID) {
			descriptor := &meta.Descriptor{RangeID: 1}
			for _, nodeID := range nodeIDs {
				descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID, ID: meta.ReplicaID(nodeID)})
			}
			checker.ranges = []checkedRange{{info: meta.RangeInfo{Descriptor: descriptor}, end: 1}}
		}
		setVoters(1, 2, 3)
		attempt, applied := checker.BeginAttempt(call), model.keys[0].closedByNode
		if call.committedAt, applied[1] = 1, 1; isAppliedBeforeChange {
			applied[2] = 1
		}
		setVoters(1, 3, 4)
		attempt.updateDescriptor()
		applied[2] = 1

		var violation any
		func() {
			defer func() { violation = recover() }()
			attempt.CheckAcknowledgement(1)
		}()
		if (violation == nil) != isAppliedBeforeChange {
			t.Errorf("with isAppliedBeforeChange %t, the violation is %v", isAppliedBeforeChange, violation)
		}
	}
}
