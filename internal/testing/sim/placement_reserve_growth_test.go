package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkPlacementReserveAfterGrowth grows a cluster onto a third node that has no space for replicas. It returns an error if that takes one after trigger.
func checkPlacementReserveAfterGrowth(t *testing.T, trigger func(s *scenario, belowReserve *machine)) (violation error) {
	t.Helper()
	p := newParameters(1)
	p.node.Store.CheckpointBytes = 1000
	runScenario(t, p, func(s *scenario) {
		s.requirePut(s.holder)
		s.growToThreeNodes()
		belowReserve := s.machines[2]
		belowReserve.getStore().SetMinFreeBytes(belowReserveFreeBytes)
		belowReserve.disk.engine.SetFreeBytes(belowReserveFreeBytes - 1)
		s.runFor(40 * time.Second)
		// A checkpoint keeps a restart from replaying the growth.
		s.requireWriteOfSize(0, 2000)
		s.runFor(5 * time.Second)
		oracle.Require(!belowReserve.hasReplica(splitKey), "%v has a replica before the trigger", belowReserve)
		trigger(s, belowReserve)
		if s.runFor(30 * time.Second); belowReserve.hasReplica(splitKey) {
			violation = errors.New("the scarce disk has taken a third copy")
		}
	})
	return violation
}

func TestRestartOfTheSendersDuringGrowthDoesNotFillADiskBelowReserve(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkPlacementReserveAfterGrowth(t, func(s *scenario, belowReserve *machine) { s.restartOtherMachines(belowReserve, 0) }))
}

func TestSplitDuringGrowthDoesNotFillADiskBelowReserve(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkPlacementReserveAfterGrowth(t, func(s *scenario, _ *machine) { s.getLeaseholder(0).startSplit(splitKey) }))
}

func TestRestartDuringGrowthDoesNotFillADiskBelowReserve(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkPlacementReserveAfterGrowth(t, func(s *scenario, belowReserve *machine) {
		belowReserve.restartAfter(time.Second)
		s.requireEvent(2*time.Second, "the restart", func() bool { return belowReserve.process != nil })
		belowReserve.getStore().SetMinFreeBytes(belowReserveFreeBytes)
		belowReserve.disk.engine.SetFreeBytes(belowReserveFreeBytes - 1)
		s.runFor(10 * time.Second)
		oracle.Require(!belowReserve.hasReplica(splitKey), "%v has a replica before the senders restart", belowReserve)
		s.restartOtherMachines(belowReserve, 0)
	}))
}

func TestDiskBelowReserveOfAGrownClusterTakesTheRightHalfOfAMissedSplit(t *testing.T) {
	t.Parallel()
	p := newParameters(1)
	p.node.Store.RetainedLogBytes = 0
	runScenario(t, p, func(s *scenario) {
		s.growToThreeNodes()
		s.runFor(40 * time.Second)
		s.setFreeBytesOfSurvivors(belowReserveFreeBytes - 1)
		holder, lagging := s.getLeaseholder(0), s.machines[2]
		if lagging == holder {
			lagging = s.machines[1]
		}
		s.writeWithout(holder, lagging, 0)
		holder.startSplit(splitKey)
		s.runFor(verifierOutage + 10*time.Second)
		right := lagging.getReplicaStatus(splitKey)
		oracle.Require(right.AppliedIndex != 0 && len(right.Range.Descriptor.Span.Start) > 0, "%v has no replica of the right half", lagging)
	})
}
