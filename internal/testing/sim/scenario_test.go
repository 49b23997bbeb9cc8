package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// scenarioSeedCount varies the latencies of each scenario, and so the order of its events.
const scenarioSeedCount = 5

// splitKey is the middle one of the keys of newParameters.
const splitKey oracle.KeyIndex = 4

// scenario is an idle cluster, with the roles in the range of key 0.
type scenario struct {
	*simulation
	holder, follower, otherFollower *machine
}

// runScenario scripts a sequence of faults that random seeds reach too rarely. The oracle checks every step.
func runScenario(t *testing.T, p parameters, script func(s *scenario)) {
	t.Helper()
	testkit.SkipIfShort(t)
	for seed := range Seed(scenarioSeedCount) {
		runScenarioSeed(t, seed, p, script)
	}
}

func runScenarioSeed(t *testing.T, seed Seed, p parameters, script func(s *scenario)) {
	t.Helper()
	s := &scenario{simulation: newSimulation(newRandom(seed), p, nil)}
	s.upgrade.isFromPreviousRelease = p.startsOnPreviousRelease
	err := s.runScript(func() {
		s.runFor(p.node.System.LivenessTTL)
		s.requireProgress()
		s.holder = s.getLeaseholder(0)
		for _, member := range s.model.GetRange(0).Descriptor.Replicas {
			if m := s.machinesByNode[member.NodeID]; m != s.holder {
				s.follower, s.otherFollower = m, s.follower
			}
		}
		script(s)
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

// newCompactingParameters makes every follower that misses an entry need a snapshot.
func newCompactingParameters() parameters {
	p := newParameters(3)
	p.node.Store.RetainedLogBytes = 0
	return p
}

// newManualMoveParameters has one machine without a replica, and no planner, which would undo the moves that a scenario requests.
func newManualMoveParameters() parameters {
	p := newParameters(4)
	p.node.System.PlanInterval = time.Hour
	return p
}

// requireEvent runs the simulation until hasHappened, and fails if that takes longer than timeout.
func (s *scenario) requireEvent(timeout time.Duration, event string, hasHappened func() bool) {
	oracle.Require(s.waitUntil(timeout, hasHappened), "timeout of %s waiting for %s", timeout, event)
}

func (s *scenario) requireTakeover() {
	s.requireEvent(availabilityTimeout, "a takeover of the lease", func() bool { return s.getLeaseholder(0) != s.holder })
}

// startReplicaMove requests the move of the replica of otherFollower to the machine that has none, and returns that machine.
func (s *scenario) startReplicaMove() (spare *machine) {
	spare = s.findNonMember()
	s.holder.process.assignMove(0, s.holder.disk.nodeID, s.follower.disk.nodeID, spare.disk.nodeID)
	return spare
}

func (m *machine) startSplit(key oracle.KeyIndex) {
	m.getStore().Split(key.GetKey(), func(*meta.Error) {})
}

func (m *machine) hasReplica(key oracle.KeyIndex) bool {
	return m.getReplicaStatus(key).AppliedIndex != 0
}

// hasJointConfiguration reports whether m has applied a joint configuration in the range of key 0.
func (m *machine) hasJointConfiguration() bool {
	return m.getReplicaStatus(0).Range.Descriptor.IsJoint()
}

func (s *scenario) requirePut(m *machine) {
	w := s.startPut(m, 0)
	oracle.Require(s.waitUntil(5*time.Second, func() bool { return w.acknowledgedAt != 0 }), "%v does not acknowledge a write", m)
}

func (s *scenario) requireRefusedStrongRead(m *machine) {
	for _, trustsLease := range []bool{true, false} {
		isRefused := false
		read := meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}, TrustsLease: trustsLease}
		m.process.startLeaseholderRead(read, func(requestErr *meta.Error) { isRefused = requestErr != nil })
		oracle.Require(s.waitUntil(progressTimeout, func() bool { return isRefused }), "%v does not refuse a strong read", m)
	}
}

// requireImmediateError is requireRefusedStrongRead for a node that must not let the read wait.
func (s *scenario) requireImmediateError(m *machine) {
	start := s.now
	s.requireRefusedStrongRead(m)
	oracle.Require(s.now-start < 100*time.Millisecond, "%v refuses a strong read only after %v", m, s.now-start)
}

func (s *scenario) requireFailover() {
	s.runFor(s.parameters.node.System.LivenessTTL)
	s.requireWritable(availabilityTimeout, s.listRanges())
	oracle.Require(s.getLeaseholder(0) != s.holder, "%v keeps its lease", s.holder)
}

// findNonMember returns a machine that holds no replica of the first range.
func (s *scenario) findNonMember() *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
		_, isMember := s.model.GetRange(0).Descriptor.FindNode(m.disk.nodeID)
		return !isMember
	})]
}
