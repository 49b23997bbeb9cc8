package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRandomRunsWithStandbysReachEveryShape(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	expected := []Counter{
		CounterStandbySwap, CounterStandbyExpansion, CounterStandbyDemotion, CounterStandbySplit, CounterStandbyMerge, CounterStandbyWrite,
		CounterStandbyMovedOutage, CounterStandbyPowerLoss, CounterStandbyOldDisk, CounterStandbyDisaster, CounterTwoRegionWrite,
	}
	const batchSize, maxSeed = 20, 200
	batch := Batch{FirstSeed: 1, SeedCount: batchSize, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 1, FavorsRegionOutages: true, FavorsStandbys: true}
	for ; len(expected) > 0 && batch.FirstSeed < maxSeed; batch.FirstSeed += batchSize {
		summary := RunBatch(batch)
		for _, failure := range summary.Failures {
			t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -region-outages -standbys -seed %[1]d", failure.Seed, failure.Err)
		}
		expected = slices.DeleteFunc(expected, func(counter Counter) bool { return summary.Counts[counter] > 0 })
	}
	if len(expected) > 0 {
		t.Errorf("no seed has reached %q", expected)
	}
}

// runStandbyScenario has four ranges with a standby in each region that has a machine for one.
func runStandbyScenario(t *testing.T, machineCount int, script func(s *scenario)) {
	t.Helper()
	t.Parallel()
	p := newParameters(machineCount)
	p.initialRangeCount = 4
	runScenario(t, p, func(s *scenario) {
		s.setReplicasPerRegion(2)
		s.requireEvent(availabilityTimeout, "a standby", func() bool { return s.hasStandby(s.model.GetRange(0).Descriptor) })
		s.requireProgress()
		s.requireTwoRegions()
		script(s)
	})
}

// runManualStandbyScenario is runManualOutage with a standby on each spare machine.
func runManualStandbyScenario(t *testing.T, script func(s *scenario, standbys map[meta.Region]*machine)) {
	t.Helper()
	runManualOutage(t, func(s *scenario, spares map[meta.Region]*machine) {
		s.setReplicasPerRegion(2) // A new system leader plans once, and would remove the standbys.
		s.assignRoles(s.holder, s.follower, s.otherFollower)
		s.requireEvent(availabilityTimeout, "three standbys", func() bool { return len(s.model.GetRange(0).Descriptor.ListNonVoters()) == 3 })
		s.requirePut(s.holder)
		s.runFor(time.Second)
		script(s, spares)
	})
}

// assignRoles assigns the range of key 0 to voters, and to a non-voter on every other machine.
func (s *scenario) assignRoles(voters ...*machine) {
	assignment := meta.Assignment{RangeID: s.model.GetRange(0).Descriptor.RangeID}
	for _, m := range s.machines {
		if slices.Contains(voters, m) {
			assignment.Replicas = append(assignment.Replicas, m.disk.nodeID)
		} else {
			assignment.NonVoters = append(assignment.NonVoters, m.disk.nodeID)
		}
	}
	p := s.getLeaseholder(0).process
	p.storeThread.Post(func() { p.getStore().HandleAssignment(assignment) })
}

// findStandby returns the machine of a standby of the range of key 0.
func (s *scenario) findStandby(region meta.Region) *machine {
	nodeIDs := s.model.GetRange(0).Descriptor.ListNonVoters()
	return s.machinesByNode[nodeIDs[slices.IndexFunc(nodeIDs, func(nodeID meta.NodeID) bool { return s.getRegion(nodeID) == region })]]
}

// requireRunningVoters waits until every range has voterCount voters, of which runningCount run.
func (s *scenario) requireRunningVoters(timeout time.Duration, runningCount, voterCount int) {
	s.requireWithin(timeout, func() error {
		for _, r := range s.listRanges() {
			voters := r.Descriptor.GetVoterSet().ListNodes()
			if len(voters) != voterCount || len(slices.DeleteFunc(voters, func(nodeID meta.NodeID) bool { return s.findProcess(nodeID) == nil })) != runningCount {
				return fmt.Errorf("%s does not have %d running voters of %d", describeRange(r.Descriptor), runningCount, voterCount)
			}
		}
		return nil
	})
}

// requireFormerVoters waits until each range has the voters that it has in former, and checks that no replica was added.
func (s *scenario) requireFormerVoters(former []rangeState) {
	s.requireWithin(progressTimeout, func() error {
		for i, r := range s.listRanges() {
			if d := former[i].Descriptor; r.Descriptor.GetVoterSet() != d.GetVoterSet() || r.Descriptor.NextReplicaID != d.NextReplicaID {
				return fmt.Errorf("%s was %s", describeRange(r.Descriptor), describeRange(d))
			}
		}
		return nil
	})
	s.requireProgress()
}

func TestStandbyServesReadsAndVotesWhileItsVoterIsDown(t *testing.T) {
	runStandbyScenario(t, 6, func(s *scenario) {
		former, failed := s.listRanges(), s.getLeaseholder(0)
		if s.findSystemLeader() == failed.process {
			failed = s.machinesByNode[slices.Max(slices.DeleteFunc(former[0].Descriptor.GetVoterSet().ListNodes(), func(nodeID meta.NodeID) bool {
				return nodeID == failed.disk.nodeID
			}))]
		}
		standby := s.findStandby(failed.region)
		failed.crashProcess()
		for range 120 {
			s.runFor(100 * time.Millisecond)
			s.requireWithin(0, standby.process.checkFollowerReads)
		}
		s.requireRunningVoters(time.Second, 3, 3)
		s.requireWithin(progressTimeout, s.checkIdleness)
		failed.startProcess()
		s.requireFormerVoters(former)
	})
}

func TestRangesWithStandbysSurviveARegionAndThenANode(t *testing.T) {
	runStandbyScenario(t, 6, func(s *scenario) {
		former, absent := s.listRanges(), s.stopRegion(s.holder.region)
		s.requireRunningVoters(s.parameters.node.System.VoterTimeout+5*time.Second, 4, expandedVoterCount)
		s.runFor(5 * time.Second)
		failed := s.getLeaseholder(0)
		failed.crashProcess()
		s.runFor(s.parameters.node.System.LivenessTTL)
		s.requireWritable(5*time.Second, s.listRanges())
		startProcesses(append(absent, failed))
		s.requireRunningVoters(progressTimeout, 3, 3)
		s.requireProgress()
		for i, r := range s.listRanges() {
			oracle.Require(r.Descriptor.NextReplicaID == former[i].Descriptor.NextReplicaID, "%s has a new replica", describeRange(r.Descriptor))
		}
	})
}

func TestRegionWithOneNodeKeepsOneReplicaAndIsReported(t *testing.T) {
	runStandbyScenario(t, 5, func(s *scenario) {
		gaps := s.findSystemLeader().getSummary().StandbyGaps
		expected := []system.StandbyGap{{Region: s.machines[2].region, RangeCount: 4, NodeCount: 1}}
		oracle.Require(slices.Equal(gaps, expected), "the standby gaps are %+v, expected %+v", gaps, expected)
		s.setReplicasPerRegion(1)
		s.requireVoterCount(3)
		oracle.Require(s.findSystemLeader().getSummary().StandbyGaps == nil, "a standby gap is reported without standbys")
	})
}

func TestStandbySuppliesTheRepairOfItsRegion(t *testing.T) {
	runManualStandbyScenario(t, func(s *scenario, standbys map[meta.Region]*machine) {
		added, standby := s.addMachine(), standbys[s.follower.region]
		added.region = s.follower.region
		added.startProcess()
		s.waitForJoins()
		s.follower.crashProcess()
		s.runFor(s.parameters.node.System.LivenessTTL)
		// The new node asks a peer only once it has heard from it.
		s.isolateMachine(added, 1<<meta.ChannelSnapshot, time.Second)
		sentBytes := standby.sentSnapshotBytes
		s.assignRoles(s.holder, s.follower, s.otherFollower)
		s.requireEvent(availabilityTimeout, "the new replica", func() bool { return added.hasReplica(0) })
		oracle.Require(standby.sentSnapshotBytes > sentBytes, "the snapshot has come from another region")
	})
}

func TestLargeStandbysAreCopiedWithinTheirRegion(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const rangeCount = 48
	p := newParameters(4)
	p.keyCount, p.initialRangeCount = rangeCount, rangeCount
	runScenarioSeed(t, 0, p, func(s *scenario) {
		for key := range oracle.KeyIndex(rangeCount) {
			s.requireWriteOfSize(key, meta.MaxValueBytes)
		}
		// The new replicas hear of each other before any offer arrives, and the offers then come at once.
		for _, m := range s.machines {
			s.isolateMachine(m, 1<<meta.ChannelSnapshot, time.Second)
		}
		s.crossRegionSnapshotBytes = 0
		s.setReplicasPerRegion(2)
		s.runFor(time.Second)
		s.requireProgress()
		oracle.Require(s.hasStandby(s.model.GetRange(0).Descriptor) && s.crossRegionSnapshotBytes < meta.MaxValueBytes,
			"%d bytes of snapshots have crossed regions, expected only offers", s.crossRegionSnapshotBytes)
	})
}

func TestStandbyCompletesNoQuorum(t *testing.T) {
	runManualStandbyScenario(t, func(s *scenario, standbys map[meta.Region]*machine) {
		applied := s.holder.getReplicaStatus(0).AppliedIndex
		s.isolateMachine(s.follower, storeChannels, 6*time.Second)
		s.isolateMachine(s.otherFollower, storeChannels, 6*time.Second)
		w := s.startPut(s.holder, 0)
		s.runFor(5 * time.Second)
		for _, m := range standbys {
			oracle.Require(w.acknowledgedAt == 0 && m.getReplicaStatus(0).AppliedIndex == applied, "a write without a second voter is acknowledged or applied")
		}
	})
}

// The standby hears its leaseholder, and no other verifier.
func TestStandbyIsPromotedOnlyAfterItsRestartCheck(t *testing.T) {
	runManualStandbyScenario(t, func(s *scenario, standbys map[meta.Region]*machine) {
		const duration = 10 * time.Second
		standby := standbys[s.follower.region]
		standby.crashProcess()
		s.cutBothWays(standby, s.follower, storeChannels, duration)
		s.cutBothWays(standby, s.otherFollower, storeChannels, duration)
		standby.startProcess()
		s.runFor(4 * time.Second)
		s.assignRoles(s.holder, standby, s.otherFollower)
		s.requireVoterCountFor(duration-5*time.Second, 3)
		s.requireEvent(availabilityTimeout, "the promotion", func() bool {
			return !slices.Contains(s.model.GetRange(0).Descriptor.ListNonVoters(), standby.disk.nodeID)
		})
	})
}

func TestStandbysNeedTheirClusterVersion(t *testing.T) {
	t.Parallel()
	s := newSimulation(newRandom(1), newParameters(3), nil)
	s.upgrade.isFromPreviousRelease = true
	testkit.RequireNoError(t, s.runScript(func() {
		s.requireProgress()
		var settingErr error
		s.findSystemLeader().node.Member.SetSetting(settings.ReplicasPerRegion, 2, func(_ system.SettingsSummary, err error) { settingErr = err })
		s.runFor(time.Second)
		oracle.Require(settingErr != nil, "replicas-per-region is accepted on the previous cluster version")
	}))
}

// With more than three voters, a leader can reach a leaseholder that reaches no quorum, and so loses every election.
func TestExpandedRangeReplacesALeaseholderThatReachesOneVoter(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("voter ", index), func(t *testing.T) {
			runManualStandbyScenario(t, func(s *scenario, standbys map[meta.Region]*machine) {
				others := []*machine{s.follower, standbys[s.holder.region], standbys[s.follower.region]}
				s.assignRoles(append([]*machine{s.holder, s.otherFollower}, others...)...)
				s.requireEvent(availabilityTimeout, "five voters", func() bool { return s.model.GetRange(0).Descriptor.CountVoters() == expandedVoterCount })
				s.runFor(time.Second)
				// The connected voter gets the last entry, so no other can win an election that needs its vote.
				s.isolateMachine(s.otherFollower, storeChannels, lastingFaultDuration)
				for _, m := range slices.Delete(others, index, index+1) {
					s.cutBothWays(s.holder, m, storeChannels, lastingFaultDuration)
				}
				s.startPut(s.holder, 0)
				s.runFor(s.parameters.node.System.LivenessTTL)
				s.requireWritable(5*time.Second, s.listRanges())
			})
		})
	}
}
