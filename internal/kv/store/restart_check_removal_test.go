package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// absentNodeCluster has five nodes in epoch 2, which absentID has not started.
type absentNodeCluster struct {
	wideCluster
	absentID meta.NodeID
}

func (c *absentNodeCluster) GetNode(nodeID meta.NodeID) (meta.NodeRecord, bool) {
	return meta.NodeRecord{ID: nodeID, Epoch: 2, IsLive: nodeID != c.absentID, EndedExpiration: 1}, nodeID <= 5
}

// Node 4 has replaced node 2, which may have committed an entry with it and with the restarted replica. Node 3 lags.
func TestCheckAwaitsTheOtherVotersAfterARemoval(t *testing.T) {
	const keeperID, laggingID, removalVersion = 4, 3, 2
	for _, evidence := range []string{"earlier answer", "exclusion", "certificate"} {
		for _, isConfirmed := range []bool{false, true} {
			s, cluster := openFollowerStore(t), &absentNodeCluster{}
			if evidence == "exclusion" {
				cluster.absentID = keeperID
				s.exclusions.Recover(restartcheck.Absences{keeperID: 2}, nil)
			}
			s.deps.Cluster, s.deps.Versions, s.health.liveness.Epoch = cluster, newLatestVersions(), 2
			s.checks.startRestartChecks()
			r := s.replicas.GetReplica(1)
			deliverAnswer := func(sender meta.NodeID, status restartcheck.VerifierStatus) {
				status.Phase = restartcheck.PhaseEnded
				s.checks.handleRestartCheckReport(r, sender, &envelope{to: 1, verifier: &restartCheckMessage{startEpoch: 2, status: status}})
			}
			if evidence == "earlier answer" {
				deliverAnswer(keeperID, restartcheck.VerifierStatus{})
			}
			s.checks.handleListedDescriptor(r, &meta.Descriptor{
				RangeID: 1, Version: removalVersion, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: laggingID, ID: 3}, {NodeID: keeperID, ID: 4}},
			})
			status := restartcheck.VerifierStatus{RequestedVersion: removalVersion}
			if evidence == "certificate" {
				status.Certificates = []restartcheck.Certificate{{Issuer: keeperID, ReplicaID: 4}}
			}
			if isConfirmed {
				status.AppliedVersion = removalVersion
			}
			deliverAnswer(laggingID, status)
			s.now = s.checks.getOverdueTime(r.check)
			if hasPassed := s.checks.advanceCheck(r); hasPassed != isConfirmed {
				t.Fatalf("with the keeper's %s and isConfirmed %t, hasPassed is %t", evidence, isConfirmed, hasPassed)
			}
			if !isConfirmed {
				if deliverAnswer(keeperID, restartcheck.VerifierStatus{RequestedVersion: removalVersion}); !s.checks.advanceCheck(r) {
					t.Errorf("with the keeper's %s, the check has not passed after a later answer", evidence)
				}
			}
		}
	}
}
