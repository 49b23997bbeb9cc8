package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// waitForCertificates leaves time for a failover of the system group too.
func (s *scenario) waitForCertificates() { s.runFor(2 * certificationTime) }

func (m *machine) getCertifiedCheckCount() uint64 {
	return m.getStore().GetStatus().CertifiedCheckCount
}

// stopOnOldDisk stops m, and returns the function that boots it on backup.
func (m *machine) stopOnOldDisk(backup *disk) (boot func()) {
	m.simulation.isolateMachine(m, allChannels, time.Hour)
	return func() {
		for _, other := range m.simulation.machines {
			clear(other.links[m.index][:])
		}
		m.restoreUndetectably(backup)
	}
}

func (s *scenario) requireAwaitedNode(restarted, verifier *machine) {
	s.runFor(verifierOutage / 2)
	awaited := restarted.process.listAwaitedNodes()
	oracle.Require(slices.Equal(awaited, []meta.NodeID{verifier.disk.nodeID}), "%v awaits nodes %v, expected %v", restarted, awaited, verifier)
}

func TestRangesContinueAfterAFailureDuringAReboot(t *testing.T) {
	t.Parallel()
	for name, chooseRoles := range map[string]func(s *scenario) (rebooted, failed, third *machine){
		"the leaseholder reboots": func(s *scenario) (_, _, _ *machine) { return s.holder, s.follower, s.otherFollower },
		"the leaseholder fails":   func(s *scenario) (_, _, _ *machine) { return s.follower, s.holder, s.otherFollower },
		"the leaseholder remains": func(s *scenario) (_, _, _ *machine) { return s.follower, s.otherFollower, s.holder },
	} {
		for _, event := range []string{"none", "split", "restart of the third voter"} {
			t.Run(name+"/"+event, func(t *testing.T) {
				runScenario(t, newTwoRangeParameters(), func(s *scenario) {
					rebooted, failed, third := chooseRoles(s)
					backup := rebooted.copyDisk()
					s.requirePut(s.holder)
					boot := rebooted.stopOnOldDisk(backup)
					s.waitForCertificates()
					switch event {
					case "split":
						s.getLeaseholder(0).startSplit(splitKey)
					case "restart of the third voter":
						third.restartAfter(0)
					}
					s.waitForCertificates()
					s.requirePut(s.getLeaseholder(0))
					failed.crashProcess()
					s.runFor(5 * time.Second)
					boot()
					s.runFor(3 * time.Second)
					s.requireWritable(availabilityTimeout, s.listRanges())
					oracle.Require(rebooted.getCertifiedCheckCount() > 0, "%v has used no certificate", rebooted)
					failed.startProcess()
					s.requireProgress()
				})
			})
		}
	}
}

func TestCertificatesAreSentOnce(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		s.follower.crashProcess()
		s.waitForCertificates()
		sentCount := s.rangeMessageCount
		s.waitForCertificates()
		oracle.Require(s.rangeMessageCount == sentCount, "an idle range has sent %d messages, expected 0", s.rangeMessageCount-sentCount)
	})
}

// The third voter gets the certificate, but not the write that only the issuer and the restored node had.
func TestOldDiskVotesOnlyForTheCertifiedLog(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		backup := s.holder.copyDisk()
		s.writeWithout(s.holder, s.otherFollower, 0)
		boot := s.holder.stopOnOldDisk(backup)
		// The issuer gets no vote, so it sends no append.
		s.cutOneWay(s.otherFollower, s.follower, raftChannel, 3*certificationTime)
		s.waitForCertificates()
		s.follower.crashProcess()
		boot()
		s.requireAwaitedNode(s.holder, s.follower)
		oracle.Require(s.holder.getCertifiedCheckCount() > 0, "%v has used no certificate", s.holder)
		s.follower.startProcess()
		s.requireProgress()
	})
}

func TestCertificateOfAnEarlierAbsenceIsNoEvidence(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		s.isolateMachine(s.follower, allChannels, 2*certificationTime)
		s.waitForCertificates()
		s.requireProgress()
		backup := s.follower.copyDisk()
		s.writeWithout(s.holder, s.otherFollower, 0)
		s.follower.restoreUndetectably(backup)
		s.requireWait(s.follower, s.holder)
	})
}

// The issuer never hears from the new process, so only the epoch in the delayed append's header identifies the old one.
func TestIssuerDropsADelayedAppendAfterTheReadmission(t *testing.T) {
	t.Parallel()
	for name, restartsIssuer := range map[string]bool{"same process": false, "new process": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTwoRangeParameters(), func(s *scenario) {
				const delay = 25 * time.Second
				s.sameBootPercent = 100
				s.follower.restartAfter(0) // Only a new process saves the marker.
				s.runFor(5 * time.Second)
				s.requireProgress()
				backup, deliveredAt := s.holder.copyDisk(), s.now+delay
				s.holdOneWay(s.holder, s.follower, raftChannel, delay)
				s.cutOneWay(s.holder, s.otherFollower, raftChannel, time.Second)
				s.startPut(s.holder, 0)
				s.runFor(200 * time.Millisecond)
				boot := s.holder.stopOnOldDisk(backup)
				// Without pre-votes in one direction and their answers in the other, the issuer stays in its term.
				s.cutOneWay(s.otherFollower, s.follower, raftChannel, delay+time.Second)
				s.cutOneWay(s.follower, s.otherFollower, raftChannel, certificationTime/2)
				s.waitForCertificates()
				s.cutOneWay(s.follower, s.otherFollower, storeChannels, delay)
				boot()
				s.cutBothWays(s.holder, s.follower, storeChannels, delay)
				s.runFor(5 * time.Second)
				oracle.Require(s.holder.getCertifiedCheckCount() > 0, "%v has used no certificate", s.holder)
				s.requireWritable(availabilityTimeout, s.listRanges())
				if restartsIssuer {
					s.follower.restartAfter(0)
				}
				oracle.Require(s.now < deliveredAt-time.Second, "the append arrives in %v, expected over 1 s", deliveredAt-s.now)
				s.runFor(delay)
				s.requireProgress()
			})
		})
	}
}

// A node that was cut off for longer than an epoch keeps its process, whose start epoch is below that of its exclusion.
func TestReadmittedProcessTakesPartInRaft(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		s.isolateMachine(s.follower, allChannels, 2*certificationTime)
		s.waitForCertificates()
		s.requireProgress()
		s.writeWithout(s.holder, s.otherFollower, 0)
	})
}

// startUnknownEpoch lets the heartbeats of unanswered start an epoch, and drops the answers for duration.
func (s *scenario) startUnknownEpoch(unanswered, other *machine, duration time.Duration) {
	s.isolateMachine(unanswered, allChannels, 2*certificationTime)
	for _, m := range s.machines {
		if m != unanswered {
			s.cutOneWay(m, unanswered, systemChannels, 3*certificationTime+duration)
		}
	}
	s.runFor(3 * certificationTime)
	record, _ := other.process.node.GetView().GetNode(unanswered.disk.nodeID)
	oracle.Require(record.IsLive && record.Epoch > unanswered.getEpoch(), "%v has the record %+v, expected a live epoch that it does not know", unanswered, record)
}

func TestRangesContinueBesideANodeThatDoesNotKnowItsNewEpoch(t *testing.T) {
	t.Parallel()
	for name, isHolder := range map[string]bool{"a follower": false, "the leaseholder": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTwoRangeParameters(), func(s *scenario) {
				unanswered, other := s.follower, s.holder
				if isHolder {
					unanswered, other = other, unanswered
				}
				s.startUnknownEpoch(unanswered, other, verifierOutage)
				s.requireWritable(availabilityTimeout, s.listRanges())
				s.runFor(verifierOutage)
				s.requireProgress()
				s.writeWithout(s.getLeaseholder(0), s.otherFollower, 0)
			})
		})
	}
}

func TestNodeThatDoesNotKnowItsNewEpochCompletesAQuorum(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		s.startUnknownEpoch(s.follower, s.holder, verifierOutage)
		s.isolateMachine(s.otherFollower, storeChannels, verifierOutage)
		put := s.startPut(s.holder, 0)
		s.requireEvent(verifierOutage/2, "an acknowledgement", func() bool { return put.acknowledgedAt != 0 })
		s.runFor(verifierOutage)
		s.requireProgress()
	})
}

func TestRandomFailuresDuringRebootsReachACertificate(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const batchSize, maxSeed = 20, 400
	batch := Batch{FirstSeed: 1, SeedCount: batchSize, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 1, FavorsFailuresDuringReboots: true}
	for ; batch.FirstSeed < maxSeed; batch.FirstSeed += batchSize {
		summary := RunBatch(batch)
		for _, failure := range summary.Failures {
			t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -failures-during-reboots -seed %[1]d", failure.Seed, failure.Err)
		}
		if summary.Counts[CounterCertifiedCheck] > 0 {
			return
		}
	}
	t.Errorf("no seed has reached %q", CounterCertifiedCheck)
}
