package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// growToThreeNodes returns at the instant at which the third node starts.
func (s *scenario) growToThreeNodes() {
	for len(s.machines) < 3 {
		s.addMachine().startProcess()
	}
	s.requireEvent(progressTimeout, "the start of the third node", func() bool { return len(s.machinesByNode) == 3 })
}

// requireFirstWrite repeats a put at the leaseholder, and returns at the instant of the first acknowledgement.
func (s *scenario) requireFirstWrite(timeout time.Duration) {
	for deadline := s.now + timeout; ; {
		oracle.Require(s.now < deadline, "no write is acknowledged within %v", timeout)
		w := s.startPut(s.getLeaseholder(0), 0)
		if s.waitUntil(deadline-s.now, func() bool { return w.ambiguousCount == 0 }); w.acknowledgedAt != 0 {
			return
		}
	}
}

func (s *scenario) requireRecoveryFromLostDisk(m *machine) {
	s.loseDisk(m, time.Second)
	s.removeFaults()
	s.requireProgress()
}

func TestFirstWriteOfANewClusterSurvivesAnyLostDisk(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for seed := range Seed(3 * scenarioSeedCount) {
		s := &scenario{simulation: newSimulation(newRandom(seed), newParameters(3), nil)}
		err := s.runScript(func() {
			s.requireFirstWrite(3 * time.Second)
			s.requireRecoveryFromLostDisk(s.machines[seed%3])
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestFirstWriteAfterTheThirdNodeSurvivesAnyLostDisk(t *testing.T) {
	t.Parallel()
	for machineCount := 1; machineCount < 3; machineCount++ {
		for lostIndex := range 3 {
			runScenario(t, newParameters(machineCount), func(s *scenario) {
				s.growToThreeNodes()
				s.requireFirstWrite(2 * time.Second)
				s.requireRecoveryFromLostDisk(s.machines[lostIndex])
			})
		}
	}
}

func TestWriteWaitsNeitherForThePlannerNorForTheThirdCopy(t *testing.T) {
	t.Parallel()
	p := newParameters(2)
	p.node.System.PlanInterval = time.Hour
	runScenario(t, p, func(s *scenario) {
		third := s.addMachine()
		s.isolateMachine(third, snapshotChannel, lastingFaultDuration)
		third.startProcess()
		s.growToThreeNodes()
		s.requireEvent(progressTimeout, "a redundant system group", func() bool { return s.holder.process.node.GetRedundancy() == meta.RedundancyOfSystemGroup })
		s.requireFirstWrite(time.Second)
		descriptor := s.model.GetRange(0).Descriptor
		oracle.Require(descriptor.CountVoters() == 3, "a write is acknowledged with the replicas %v", descriptor.Replicas)
		s.runFor(2 * time.Second)
		oracle.Require(!third.process.node.GetRedundancy().IsSettled(), "%v is ready without its replica", third)
	})
}

func TestWritesContinueWhileTheSecondNodeIsCopying(t *testing.T) {
	t.Parallel()
	const copyDuration = 10 * time.Second
	runScenario(t, newParameters(1), func(s *scenario) {
		second, third := s.addMachine(), s.addMachine()
		s.isolateMachine(s.holder, snapshotChannel, copyDuration)
		second.startProcess()
		third.startProcess()
		for end := s.now + 2*copyDuration; s.now < end; s.runFor(100 * time.Millisecond) {
			s.requireFirstWrite(2 * time.Second)
		}
		s.requireProgress()
	})
}

func TestThirdNodeStartsOnlyAfterEveryWaiverHasEnded(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		first, second := s.machines[0], s.machines[1]
		s.requireWithin(availabilityTimeout, s.moveLeaseTo(second))
		s.cutOneWay(first, second, 1<<meta.ChannelSystemReply, lastingFaultDuration)
		s.growToThreeNodes()
		w := s.startPut(second, 0)
		s.runFor(300 * time.Millisecond)
		oracle.Require(w.acknowledgedAt == 0, "%v acknowledges a write without knowing of the third node", second)
	})
}

// moveLeaseTo returns a check that requests the lease of key 0 for target, and passes once target has it.
func (s *scenario) moveLeaseTo(target *machine) func() error {
	return func() error {
		if holder := s.getLeaseholder(0); holder != target {
			holder.process.transferLease(0, target.disk.nodeID)
			return meta.NewError(meta.CodeNotLeaseholder, "%v holds the lease", holder)
		}
		return nil
	}
}

func TestSoleVoterNeverDependsOnANewDisk(t *testing.T) {
	t.Parallel()
	p := newParameters(1)
	p.node.System.PlanInterval = time.Hour
	runScenario(t, p, func(s *scenario) {
		// A second node that is low on disk space does not delay the third.
		second := s.addMachine()
		second.startProcess()
		s.requireEvent(progressTimeout, "the start of the second node", func() bool { return second.process != nil })
		second.getStore().SetDiskLow(true)
		s.runFor(time.Second)
		s.growToThreeNodes()
		second.getStore().SetDiskLow(false)
		s.runFor(2 * time.Second)
		s.startPut(s.holder, 0)
		s.requireEvent(time.Second, "a promotion", func() bool { return s.model.GetRange(0).Descriptor.CountVoters() > 1 })
		s.machines[1+s.random.IntN(2)].crashProcess()
		s.requireFirstWrite(availabilityTimeout)
		oracle.Require(s.model.GetRange(0).Descriptor.ToleratesVoterLoss(), "the range has the replicas %v", s.model.GetRange(0).Descriptor.Replicas)
	})
}

func TestDelayedAssignmentDoesNotRemoveTheThirdVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.process.assignMove(0, s.holder.disk.nodeID, s.follower.disk.nodeID)
		isReduced := s.waitUntil(5*time.Second, func() bool { return s.model.GetRange(0).Descriptor.CountVoters() < 3 })
		oracle.Require(!isReduced, "the range has the replicas %v", s.model.GetRange(0).Descriptor.Replicas)
	})
}

func TestDeadNodeWithoutReplicasCountsTowardThreeNodes(t *testing.T) {
	t.Parallel()
	p := newParameters(1)
	p.node.System.DeadNodeTimeout = 5 * time.Second
	for name, addRunningNode := range map[string]func(s *scenario){
		"the dead node returns": func(s *scenario) { s.machines[1].startProcess() },
		"a node joins at its address": func(s *scenario) {
			s.machines[1].disk = newDisk()
			s.machines[1].startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, p, func(s *scenario) {
				second := s.addMachine()
				second.startProcess()
				s.requireEvent(progressTimeout, "the start of the second node", func() bool { return second.process != nil })
				second.crashProcess()
				s.runFor(2 * p.node.System.DeadNodeTimeout)
				s.growToThreeNodes()
				for range 20 {
					w := s.startPut(s.getLeaseholder(0), 0)
					s.runFor(time.Second)
					oracle.Require(w.acknowledgedAt == 0, "a write is acknowledged with the replicas %v", s.model.GetRange(0).Descriptor.Replicas)
					oracle.Require(!s.machines[2].process.node.GetRedundancy().IsSettled(), "the third node is ready while the system group has one voter")
				}
				_, isMember := s.model.GetRange(0).Descriptor.FindNode(second.disk.nodeID)
				oracle.Require(!isMember, "the range has added the dead node: %v", s.model.GetRange(0).Descriptor.Replicas)
				addRunningNode(s)
				s.requireFirstWrite(availabilityTimeout)
				s.requireRecoveryFromLostDisk(s.machines[0])
			})
		})
	}
}
