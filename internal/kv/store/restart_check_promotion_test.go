package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// Node 2 answers in secondPhase and node 3 has no check. Node 4 has a learner, which answers in learnerPhase unless that is PhaseUnknown.
func TestCheckAwaitsALearnerThatAQuorumOfOldDisksMayHavePromoted(t *testing.T) {
	for name, test := range map[string]struct {
		secondPhase, learnerPhase restartcheck.Phase
		isLearnerExcluded         bool
		expectsPass               bool
	}{
		"one reboot":                             {restartcheck.PhaseEnded, restartcheck.PhaseUnknown, false, true},
		"two reboots":                            {restartcheck.PhaseCollected, restartcheck.PhaseUnknown, false, false},
		"a learner without its replica":          {restartcheck.PhaseCollected, restartcheck.PhaseCollecting, false, true},
		"a destroyed learner":                    {restartcheck.PhaseCollected, restartcheck.PhaseDestroyed, false, true},
		"an excluded learner":                    {restartcheck.PhaseCollected, restartcheck.PhaseUnknown, true, true},
		"a voter that has not asked the learner": {restartcheck.PhaseCollecting, restartcheck.PhaseUnknown, true, false},
		"a destroyed voter":                      {restartcheck.PhaseDestroyed, restartcheck.PhaseEnded, false, false},
	} {
		s, cluster := openFollowerStore(t), &absentNodeCluster{}
		if test.isLearnerExcluded {
			cluster.absentID = 4
			s.exclusions.Recover(restartcheck.Absences{4: 2}, nil)
		}
		s.deps.Cluster, s.deps.Versions, s.health.liveness.Epoch = cluster, newLatestVersions(), 2
		s.checks.startRestartChecks()
		r := s.replicas.GetReplica(1)
		s.checks.handleListedDescriptor(r, &meta.Descriptor{RangeID: 1, Version: 2, Replicas: []meta.Replica{
			{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}, {NodeID: 4, ID: 4, Role: meta.RoleLearner},
		}})
		for index, phase := range []restartcheck.Phase{test.secondPhase, restartcheck.PhaseEnded, test.learnerPhase} {
			answer := &restartCheckMessage{startEpoch: 2, report: restartcheck.Report{Term: 1}, status: restartcheck.VerifierStatus{Phase: phase}}
			if phase != restartcheck.PhaseUnknown {
				s.checks.handleRestartCheckReport(r, meta.NodeID(index+2), &envelope{from: meta.ReplicaID(index + 2), to: 1, verifier: answer})
			}
		}
		if hasPassed := s.checks.advanceCheck(r); hasPassed != test.expectsPass {
			t.Errorf("with %s, hasPassed is %t, expected %t", name, hasPassed, test.expectsPass)
		}
	}
}
