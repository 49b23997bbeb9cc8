package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkScarceDiskAfterGrowth grows a cluster onto a third node that has no space for replicas. It returns an error if that takes one after trigger.
func checkScarceDiskAfterGrowth(t *testing.T, trigger func(s *scenario, scarce *machine)) (violation error) {
	t.Helper()
	p := newParameters(1)
	p.node.Store.CheckpointBytes = 1000
	runScenario(t, p, func(s *scenario) {
		s.requirePut(s.holder)
		s.growToThreeNodes()
		scarce := s.machines[2]
		scarce.process.node.Store.SetMinFreeBytes(scarceFreeBytes)
		scarce.disk.engine.SetFreeBytes(scarceFreeBytes - 1)
		s.runFor(40 * time.Second)
		// A checkpoint keeps a restart from replaying the growth.
		s.requireWriteOfSize(0, 2000)
		s.runFor(5 * time.Second)
		oracle.Require(!scarce.hasReplica(splitKey), "%v has a replica before the trigger", scarce)
		trigger(s, scarce)
		if s.runFor(30 * time.Second); scarce.hasReplica(splitKey) {
			violation = errors.New("the scarce disk has taken a third copy")
		}
	})
	return violation
}

func TestRestartOfTheSendersDuringGrowthDoesNotFillAScarceDisk(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkScarceDiskAfterGrowth(t, func(s *scenario, scarce *machine) { s.restartOtherMachines(scarce, 0) }))
}

func TestSplitDuringGrowthDoesNotFillAScarceDisk(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkScarceDiskAfterGrowth(t, func(s *scenario, _ *machine) { s.getLeaseholder(0).startSplit(splitKey) }))
}

func TestKnownIssueRestartDuringGrowthFillsAScarceDisk(t *testing.T) {
	t.Parallel()
	testkit.RequireKnownIssue(t, checkScarceDiskAfterGrowth(t, func(s *scenario, scarce *machine) {
		scarce.restartAfter(time.Second)
		s.requireEvent(2*time.Second, "the restart", func() bool { return scarce.process != nil })
		scarce.process.node.Store.SetMinFreeBytes(scarceFreeBytes)
		scarce.disk.engine.SetFreeBytes(scarceFreeBytes - 1)
		s.runFor(10 * time.Second)
		oracle.Require(!scarce.hasReplica(splitKey), "%v has a replica before the senders restart", scarce)
		s.restartOtherMachines(scarce, 0)
	}))
}

func TestScarceDiskOfAGrownClusterTakesTheRightHalfOfAMissedSplit(t *testing.T) {
	t.Parallel()
	p := newParameters(1)
	p.node.Store.RetainedLogBytes = 0
	runScenario(t, p, func(s *scenario) {
		s.growToThreeNodes()
		s.runFor(40 * time.Second)
		s.setFreeBytesOfSurvivors(scarceFreeBytes - 1)
		holder, lagging := s.getLeaseholder(0), s.machines[2]
		if lagging == holder {
			lagging = s.machines[1]
		}
		s.writeWithout(holder, lagging, 0)
		holder.startSplit(splitKey)
		s.runFor(witnessOutage + 10*time.Second)
		right := lagging.getReplicaStatus(splitKey)
		oracle.Require(right.AppliedIndex != 0 && len(right.Range.Descriptor.Span.Start) > 0, "%v has no replica of the right half", lagging)
	})
}
