package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// verifierOutage outlasts every election timeout.
const verifierOutage = 20 * time.Second

// restoreUndetectably raises the copy's disk counter, and gives it the incarnations of the running process,
// as if it were a very recent one, so that the system group accepts it.
func (m *machine) restoreUndetectably(backup *disk) {
	for backup.storeLog.GetCounter() < m.disk.storeLog.GetCounter() {
		backup.storeLog.Sync(func(meta.DiskCounter, error) {})
		backup.storeLog.CompleteSync()
	}
	var incarnations []uint64
	if m.process != nil {
		incarnations = m.getStore().GetIncarnations()
	}
	m.restoreDisk(backup, 0)
	m.simulation.scheduleEvent(0, func() {
		if m.process != nil && incarnations != nil {
			m.getStore().SaveIncarnations(incarnations)
		}
	})
	clear(m.links[:]) // Faults on what the previous process sent do not affect the new one.
}

// writeWithout returns once holder has acknowledged a write to key that lagging lacks.
func (s *scenario) writeWithout(holder, lagging *machine, key oracle.KeyIndex) {
	s.cutOneWay(holder, lagging, raftChannel|snapshotChannel, verifierOutage)
	w := s.startPut(holder, key)
	s.requireEvent(5*time.Second, "an acknowledgement", func() bool { return w.acknowledgedAt != 0 })
}

// requireWait keeps verifier from its ranges. The oracle fails the run if the others commit anything in place of what it holds.
func (s *scenario) requireWait(restored, verifier *machine) {
	s.isolateMachine(verifier, storeChannels, verifierOutage)
	s.runFor(verifierOutage - time.Second)
	awaited := restored.process.listAwaitedNodes()
	oracle.Require(slices.Equal(awaited, []meta.NodeID{verifier.disk.nodeID}), "%v is waiting for nodes %v, expected %v", restored, awaited, verifier)
	s.requireProgress()
}

// awaitReports returns at the step in which the restarted store has all its answers.
func (s *scenario) awaitReports(restored *machine) {
	s.requireEvent(5*time.Second, "the reports", func() bool {
		if restored.process == nil {
			return false
		}
		status := restored.getStore().GetStatus()
		return status.IsVerified && len(status.AwaitedNodes) == 0
	})
}

// The range is idle, and its leader's first heartbeats to the restarted node are lost.
func TestOldDiskGetsAReplicaThatItsCopyLacks(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.regionLatency = time.Millisecond
	runScenario(t, p, func(s *scenario) {
		backup := s.findNonMember().copyDisk()
		spare := s.startReplicaMove()
		s.requireEvent(progressTimeout, "the end of the move", func() bool { return !s.otherFollower.hasReplica(0) })
		s.runFor(time.Second)
		spare.restoreUndetectably(backup)
		s.cutOneWay(s.holder, spare, raftChannel, 1500*time.Millisecond)
		// A new system leader plans after a TTL, and its assignment would wake the range.
		s.requireEvent(p.node.System.LivenessTTL, "a snapshot", func() bool { return spare.process != nil && spare.hasReplica(0) })
		s.requireProgress()
	})
}

func TestOldDiskWaitsForTheOnlyVerifier(t *testing.T) {
	t.Parallel()
	scripts := map[string]func(s *scenario) (restored, verifier *machine){
		"follower": func(s *scenario) (restored, verifier *machine) {
			backup := s.follower.copyDisk()
			s.writeWithout(s.holder, s.otherFollower, 0)
			s.follower.restoreUndetectably(backup)
			return s.follower, s.holder
		},
		"leader": func(s *scenario) (restored, verifier *machine) {
			backup := s.holder.copyDisk()
			s.writeWithout(s.holder, s.otherFollower, 0)
			s.holder.restoreUndetectably(backup)
			return s.holder, s.follower
		},
		"last sync, which no node has seen": func(s *scenario) (restored, verifier *machine) {
			backup, index := s.follower.copyDisk(), s.follower.getReplicaStatus(0).AppliedIndex
			s.cutOneWay(s.holder, s.otherFollower, raftChannel, verifierOutage)
			s.cutOneWay(s.follower, s.holder, storeChannels, time.Second)
			s.startPut(s.holder, 0)
			s.requireEvent(time.Second, "an early commit", func() bool { return s.follower.getReplicaStatus(0).AppliedIndex > index })
			s.follower.restoreUndetectably(backup)
			return s.follower, s.holder
		},
		"two old disks": func(s *scenario) (restored, verifier *machine) {
			backup, otherBackup := s.follower.copyDisk(), s.otherFollower.copyDisk()
			s.requirePut(s.holder)
			s.follower.restoreUndetectably(backup)
			s.otherFollower.restoreUndetectably(otherBackup)
			return s.follower, s.holder
		},
		"repeated restarts": func(s *scenario) (restored, verifier *machine) {
			backup := s.follower.copyDisk()
			s.writeWithout(s.holder, s.otherFollower, 0)
			s.follower.restoreUndetectably(backup)
			for range 3 {
				s.isolateMachine(s.holder, storeChannels, verifierOutage)
				s.runFor(3 * time.Second)
				s.follower.restartAfter(0)
			}
			return s.follower, s.holder
		},
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newParameters(3), func(s *scenario) { s.requireWait(script(s)) })
		})
	}
}

// The verifier answers, and is gone again before the restored replica has caught up.
func TestOldDiskVotesOnlyForTheLogOfItsVerifier(t *testing.T) {
	t.Parallel()
	for _, hasVerifierRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("verifier restarted %t", hasVerifierRestarted), func(t *testing.T) {
			runScenario(t, newParameters(3), func(s *scenario) {
				backup := s.follower.copyDisk()
				s.writeWithout(s.holder, s.otherFollower, 0)
				if s.follower.restoreUndetectably(backup); hasVerifierRestarted {
					s.holder.restartAfter(0)
				}
				s.awaitReports(s.follower)
				s.requireWait(s.follower, s.holder)
			})
		})
	}
}

// The verifier answers for the left half only, because the copy has no right half yet.
func TestOldDiskCopiedBeforeASplitWaitsInTheRightHalf(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]parameters{"by log": newParameters(3), "by snapshot": newCompactingParameters()} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, p, func(s *scenario) {
				backup := s.follower.copyDisk()
				if p.node.Store.RetainedLogBytes > 0 {
					s.cutOneWay(s.otherFollower, s.holder, raftChannel, 500*time.Millisecond) // No replica compacts the split.
				}
				s.holder.startSplit(splitKey)
				s.runFor(400 * time.Millisecond)
				s.writeWithout(s.holder, s.otherFollower, splitKey)
				s.follower.restoreUndetectably(backup)
				s.awaitReports(s.follower)
				s.requireWait(s.follower, s.holder)
			})
		})
	}
}

func TestOldDiskCopiedBeforeAReplicaChangeWaitsForTheNewVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		backup := s.follower.copyDisk()
		spare := s.startReplicaMove()
		s.requireEvent(availabilityTimeout, "the move", func() bool { return !s.otherFollower.hasReplica(0) })
		s.requireWithin(availabilityTimeout, func() error {
			if s.holder.process.transferLease(0, spare.disk.nodeID); !spare.getReplicaStatus(0).IsServing {
				return fmt.Errorf("%v does not serve", spare)
			}
			return nil
		})
		s.writeWithout(spare, s.holder, 0)
		s.follower.restoreUndetectably(backup)
		s.requireWait(s.follower, spare)
	})
}

// The append is in flight while its sender is restored, and arrives after its receiver has answered.
func TestDelayedAppendOfALostProcessIsDropped(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		backup := s.holder.copyDisk()
		s.cutOneWay(s.holder, s.otherFollower, raftChannel, 20*time.Millisecond)
		s.holdOneWay(s.holder, s.follower, raftChannel, 10*time.Second)
		s.startPut(s.holder, 0)
		s.runFor(20 * time.Millisecond)
		s.holder.restoreUndetectably(backup)
		s.requireEvent(5*time.Second, "a new epoch", func() bool { return s.holder.process != nil && s.holder.process.node.IsLive() })
		s.runFor(s.parameters.regionLatency * 3 / 2)
		s.cutOneWay(s.holder, s.follower, storeChannels, verifierOutage)
		s.cutBothWays(s.otherFollower, s.follower, storeChannels, verifierOutage)
		s.runFor(verifierOutage)
		s.requireProgress()
	})
}

// The append arrives while its receiver waits for its own verifiers, and that wait ends after the receiver has answered.
func TestDeferredAppendOfALostProcessIsDropped(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		backup := s.holder.copyDisk()
		s.cutOneWay(s.holder, s.otherFollower, raftChannel, verifierOutage)
		s.holdOneWay(s.otherFollower, s.follower, raftChannel, 10*time.Second)
		s.holdOneWay(s.holder, s.follower, raftChannel, time.Second)
		s.startPut(s.holder, 0)
		s.runFor(20 * time.Millisecond)
		s.cutOneWay(s.holder, s.follower, raftChannel, verifierOutage)
		s.follower.restartAfter(0)
		s.runFor(1100 * time.Millisecond)
		s.cutOneWay(s.otherFollower, s.follower, raftChannel, verifierOutage)
		s.holder.restoreUndetectably(backup)
		// The holder exchanges reports with the follower, and starts a new term only afterwards.
		s.cutOneWay(s.otherFollower, s.holder, raftChannel, 5*time.Second)
		s.runFor(4 * time.Second)
		s.cutOneWay(s.holder, s.follower, storeChannels, verifierOutage)
		s.runFor(verifierOutage)
		s.requireProgress()
	})
}

func TestRollingRestartWithOneNodeDown(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{3, 7} {
		t.Run(fmt.Sprintf("%d nodes", machineCount), func(t *testing.T) {
			p := newParameters(machineCount)
			p.node.Store.CheckpointBytes, p.node.System.CheckpointBytes = 200, 300
			runScenario(t, p, func(s *scenario) {
				s.otherFollower.crashProcess()
				s.runFor(2 * p.node.System.LivenessTTL)
				for _, m := range []*machine{s.follower, s.holder, s.follower} {
					s.requireWritable(availabilityTimeout, s.listRanges())
					s.runFor(2 * time.Second)
					m.restartAfter(time.Second)
					s.runFor(2 * time.Second)
				}
				s.requireWritable(availabilityTimeout, s.listRanges())
			})
		})
	}
}

// The copy records the exclusion of a node that has since returned, verified a write, and failed again.
func TestOldExclusionIsNoEvidence(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(7), func(s *scenario) {
		verifier, ttl := s.otherFollower, s.parameters.node.System.LivenessTTL
		verifier.restartAfter(2 * ttl)
		s.runFor(2*ttl - time.Millisecond)
		backup := s.holder.copyDisk()
		s.requireProgress()
		s.writeWithout(s.holder, s.follower, 0)
		verifier.restartAfter(verifierOutage)
		s.holder.restoreUndetectably(backup)
		s.isolateMachine(s.holder, allChannels, 2*ttl)
		s.requireWait(s.holder, verifier)
	})
}

// The old disk answers the others before it gives up its ID, or that ID is written off, so no operator is needed.
func TestPowerLossOnAllNodesWithOneOldDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		backup := s.follower.copyDisk()
		s.runFor(2 * time.Second)
		s.writeWithout(s.holder, s.otherFollower, 0)
		s.cutBothWays(s.follower, s.otherFollower, storeChannels, verifierOutage)
		s.follower.restoreDisk(backup, 0)
		s.holder.restartAfter(time.Second)
		s.otherFollower.restartAfter(10 * time.Second)
		s.requireProgress()
		oracle.Require(s.counts[CounterOldDiskDetected] == 1 && s.counts[CounterOverride] == 0,
			"%d old disks were detected and %d waits overridden, expected 1 and 0", s.counts[CounterOldDiskDetected], s.counts[CounterOverride])
	})
}

func TestDecommissionEndsTheWaitForALostDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.loseDisk(s.holder, 0)
		s.follower.restartAfter(0)
		s.requireProgress()
		oracle.Require(s.counts[CounterOverride] > 0, "the cluster has recovered without waiting for the lost node")
	})
}
