package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRandomRegionOutagesReachEveryShape(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	expected := []Counter{
		CounterExpansion, CounterShrink, CounterExpandedSwap, CounterExpandedSplit, CounterExpandedMerge, CounterExpandedWrite,
		CounterExpandedMovedOutage, CounterExpandedPowerLoss, CounterExpandedOldDisk, CounterExpandedDisaster,
	}
	const batchSize, maxSeed = 20, 400
	batch := Batch{FirstSeed: 1, SeedCount: batchSize, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 1, FavorsRegionOutages: true}
	for ; len(expected) > 0 && batch.FirstSeed < maxSeed; batch.FirstSeed += batchSize {
		summary := RunBatch(batch)
		for _, failure := range summary.Failures {
			t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -region-outages -seed %[1]d", failure.Seed, failure.Err)
		}
		expected = slices.DeleteFunc(expected, func(counter Counter) bool { return summary.Counts[counter] > 0 })
	}
	if len(expected) > 0 {
		t.Errorf("no seed has reached %q", expected)
	}
}

func newOutageParameters(machineCount int) parameters {
	p := newParameters(machineCount)
	p.initialRangeCount, p.node.System.DeadNodeTimeout = 4, 12*time.Second
	return p
}

// requireVoterCount waits until every range has voterCount voters and no other replica.
func (s *scenario) requireVoterCount(voterCount int) {
	s.requireWithin(progressTimeout, func() error {
		for _, r := range s.listRanges() {
			if r.Descriptor.CountVoters() != voterCount || len(r.Descriptor.Replicas) != voterCount {
				return fmt.Errorf("%s does not have %d voters", describeRange(r.Descriptor), voterCount)
			}
		}
		return nil
	})
}

// stopRegion starts the oracle's checks of regions, and returns the machines that it has crashed.
func (s *scenario) stopRegion(region meta.Region) []*machine {
	s.requireTwoRegions()
	oracle.Require(s.model.IsRequiringTwoRegions(), "a region has a majority before the outage")
	machines := s.listRegionMachines(region)
	for _, m := range machines {
		m.crashProcess()
	}
	return machines
}

func startProcesses(machines []*machine) {
	for _, m := range machines {
		m.startProcess()
	}
}

func TestExpandedRangesSurviveAFurtherNodeAndShrinkAgain(t *testing.T) {
	t.Parallel()
	runScenario(t, newOutageParameters(6), func(s *scenario) {
		absent := s.stopRegion(s.holder.region)
		s.requireVoterCount(expandedVoterCount)
		s.requireWithin(progressTimeout, s.checkIdleness)
		// The count is at least 1, for the system group's absent voter.
		s.requireWithin(availabilityTimeout, func() error {
			if health := s.findSystemLeader().getSummary().Health; health.UnderReplicatedCount != 1 || len(health.KeptVoters) != len(absent) {
				return fmt.Errorf("the system group reports %+v", health)
			}
			return nil
		})
		failed := s.getLeaseholder(0)
		failed.crashProcess()
		s.runFor(s.parameters.node.System.LivenessTTL)
		s.requireWritable(5*time.Second, s.listRanges())
		startProcesses(append(absent, failed))
		s.requireProgress()
	})
}

func TestExpandedRangesSurviveAPartitionThatMoves(t *testing.T) {
	t.Parallel()
	runScenario(t, newOutageParameters(6), func(s *scenario) {
		absent := s.stopRegion(s.holder.region)
		s.requireVoterCount(expandedVoterCount)
		s.requireWritable(availabilityTimeout, s.listRanges())
		startProcesses(absent)
		s.runFor(5 * time.Second)
		s.requireVoterCount(expandedVoterCount)
		// The leaseholder's region has two voters, which must not commit this write.
		ranges := s.listRanges()
		cut := ranges[slices.IndexFunc(ranges, func(r rangeState) bool { return s.getRegion(r.Leaseholder) != absent[0].region })]
		s.cutRegion(s.getRegion(cut.Leaseholder), 40*time.Second)
		s.startPut(s.getLeaseholder(cut.key), cut.key)
		s.runFor(s.parameters.node.System.LivenessTTL)
		s.requireWritable(availabilityTimeout, s.listRanges())
		s.removeFaults()
		s.requireProgress()
	})
}

func TestRangesKeepThreeVotersIfARegionHasNoFurtherNode(t *testing.T) {
	t.Parallel()
	runScenario(t, newOutageParameters(5), func(s *scenario) {
		changeCount := 0
		s.model.ObserveDescriptors(func(_, _ *meta.Descriptor) { changeCount++ })
		s.stopRegion(s.machines[0].region)
		s.runFor(3 * s.parameters.node.System.DeadNodeTimeout)
		s.requireWritable(availabilityTimeout, s.listRanges())
		oracle.Require(changeCount == 0, "%d descriptors have changed", changeCount)
	})
}

// runManualOutage has six machines, one range and no planner. It passes script the three machines without a replica.
func runManualOutage(t *testing.T, script func(s *scenario, spares map[meta.Region]*machine)) {
	t.Helper()
	t.Parallel()
	p := newParameters(6)
	p.node.System.PlanInterval = time.Hour
	runScenario(t, p, func(s *scenario) {
		spares := map[meta.Region]*machine{}
		for _, m := range s.machines {
			if !m.hasReplica(0) {
				spares[m.region] = m
			}
		}
		s.requireTwoRegions()
		script(s, spares)
	})
}

func (s *scenario) assignMachines(machines ...*machine) {
	var nodeIDs []meta.NodeID
	for _, m := range machines {
		nodeIDs = append(nodeIDs, m.disk.nodeID)
	}
	s.getLeaseholder(0).process.assignMove(0, nodeIDs...)
}

func (s *scenario) requireVoterCountFor(duration time.Duration, voterCount int) {
	hasChanged := s.waitUntil(duration, func() bool { return s.model.GetRange(0).Descriptor.CountVoters() != voterCount })
	oracle.Require(!hasChanged, "%s does not have %d voters", describeRange(s.model.GetRange(0).Descriptor), voterCount)
}

func TestFourthVoterWaitsForTheFifth(t *testing.T) {
	runManualOutage(t, func(s *scenario, spares map[meta.Region]*machine) {
		s.otherFollower.crashProcess()
		s.isolateMachine(spares[s.follower.region], storeChannels, 8*time.Second)
		s.assignMachines(s.holder, s.follower, s.otherFollower, spares[s.holder.region], spares[s.follower.region])
		s.requireVoterCountFor(8*time.Second, 3)
		s.requireVoterCount(expandedVoterCount)
	})
}

func TestExpandedRangeShrinksOnlyOnceTheReturnedVoterHasCaughtUp(t *testing.T) {
	runManualOutage(t, func(s *scenario, spares map[meta.Region]*machine) {
		s.otherFollower.crashProcess()
		s.assignMachines(s.holder, s.follower, s.otherFollower, spares[s.holder.region], spares[s.follower.region])
		s.requireVoterCount(expandedVoterCount)
		s.runFor(s.parameters.node.System.LivenessTTL)
		s.assignMachines(s.holder, s.follower, s.otherFollower)
		s.requireVoterCountFor(5*time.Second, expandedVoterCount)
		s.otherFollower.startProcess()
		s.requireVoterCount(3)
	})
}

func TestSurplusLeaseholderWithoutASuccessorKeepsFiveVoters(t *testing.T) {
	runManualOutage(t, func(s *scenario, spares map[meta.Region]*machine) {
		remaining := []*machine{spares[s.holder.region], s.follower, s.otherFollower}
		s.assignMachines(append(remaining, s.holder, spares[s.follower.region])...)
		s.requireVoterCount(expandedVoterCount)
		for _, isDraining := range []bool{true, false} {
			for _, m := range remaining {
				m.getStore().SetDraining(isDraining)
			}
			if s.runFor(time.Second); isDraining {
				s.assignMachines(remaining...)
				s.requireVoterCountFor(5*time.Second, expandedVoterCount)
			}
		}
		s.requireVoterCount(3)
	})
}

// The first learner that catches up is in the region of a running voter, and must not replace the failed one.
func TestSwapOfAFailedVoterGivesNoRegionAMajority(t *testing.T) {
	runManualOutage(t, func(s *scenario, spares map[meta.Region]*machine) {
		s.otherFollower.crashProcess()
		s.isolateMachine(spares[s.otherFollower.region], storeChannels, 8*time.Second)
		s.runFor(3 * time.Second)
		s.assignMachines(s.holder, spares[s.follower.region], spares[s.otherFollower.region])
		s.requireEvent(progressTimeout, "the move", func() bool {
			_, hasFailedVoter := s.model.GetRange(0).Descriptor.FindNode(s.otherFollower.disk.nodeID)
			return !hasFailedVoter
		})
	})
}

// An expansion has stopped at four voters, and its next assignment also moves the only voter of the third region.
func TestSwapAmongFourVotersKeepsThreeRegions(t *testing.T) {
	runManualOutage(t, func(s *scenario, spares map[meta.Region]*machine) {
		s.assignMachines(s.holder, s.follower, s.otherFollower, spares[s.holder.region])
		s.requireVoterCount(4)
		s.otherFollower.crashProcess()
		s.isolateMachine(spares[s.otherFollower.region], storeChannels, 10*time.Second)
		s.runFor(3 * time.Second)
		s.assignMachines(s.holder, s.follower, spares[s.holder.region], spares[s.follower.region], spares[s.otherFollower.region])
		s.requireVoterCountFor(7*time.Second, 4)
		s.requireVoterCount(expandedVoterCount)
	})
}

// The survivors are a majority of the five, and the recovery chooses three of them.
func TestRecoveryOfExpandedRangesKeepsEveryWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newOutageParameters(6), func(s *scenario) {
		absent := s.stopRegion(s.holder.region)
		s.requireVoterCount(expandedVoterCount)
		s.requireWritable(availabilityTimeout, s.listRanges())
		for _, m := range absent {
			m.isRetired = true
		}
		s.follower.crashProcess()
		s.follower.isRetired = true
		s.recoverFromLoss(0)
		oracle.Require(s.counts[CounterMajorityRange] == uint64(len(s.listRanges())) && s.counts[CounterDroppedWrite] == 0, "the counts are %v", s.counts)
	})
}
