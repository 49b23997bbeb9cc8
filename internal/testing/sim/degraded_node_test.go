package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	degradedRangeCount  = 12
	degradationDuration = 20 * time.Second
	// firstProbation is the time for which a node stays without leases after its first degradation.
	firstProbation = 10 * time.Second
)

// slowdown degrades a machine for degradationDuration. Its leases must have left within timeout.
type slowdown struct {
	cause   peerhealth.Cause
	timeout time.Duration
	inject  func(*scenario, *machine)
}

func newNetworkSlowdown(delay time.Duration) slowdown {
	return slowdown{peerhealth.CauseNetwork, 2500*time.Millisecond + 3*delay, func(s *scenario, m *machine) {
		s.slowDownNetwork(m, slowNetwork{delay: delay}, degradationDuration)
	}}
}

var slowdowns = map[string]slowdown{
	"150 ms of delay": newNetworkSlowdown(150 * time.Millisecond),
	"1 s of delay":    newNetworkSlowdown(time.Second),
	"2 s of delay":    newNetworkSlowdown(2 * time.Second),
	"slow disk": {peerhealth.CauseSync, 4 * time.Second, func(s *scenario, m *machine) {
		s.slowDownDisk(m, 400*time.Millisecond, degradationDuration)
	}},
	"slow applies": {peerhealth.CauseApply, 4 * time.Second, func(s *scenario, m *machine) {
		m.getStore().SetFaults(store.Faults{ApplyDelay: 600 * time.Millisecond})
		s.scheduleEvent(degradationDuration, func() { m.getStore().SetFaults(store.Faults{}) })
	}},
	"a tenth of the CPU": {peerhealth.CauseCPU, 4 * time.Second, func(s *scenario, m *machine) {
		const period = 100 * time.Millisecond
		for offset := time.Duration(0); offset < degradationDuration; offset += period {
			s.scheduleEvent(offset, func() { injectPause(s.simulation, m.process, period*9/10) })
		}
	}},
	"low disk": {peerhealth.CauseSpace, 1500 * time.Millisecond, func(s *scenario, m *machine) {
		m.getStore().SetDiskLow(true)
		s.scheduleEvent(degradationDuration, func() { m.getStore().SetDiskLow(false) })
	}},
}

func newManyRangeParameters(machineCount int) parameters {
	p := newParameters(machineCount)
	p.keyCount, p.initialRangeCount = degradedRangeCount, degradedRangeCount
	return p
}

// leaseMoves counts the leases that have left and reached one machine, and all that have moved.
type leaseMoves struct{ lostCount, gainedCount, totalCount int }

// runWithWrites writes to the ranges in turn, and counts the moves of leases.
func (s *scenario) runWithWrites(duration time.Duration, observed *machine) (moves leaseMoves) {
	const writeInterval = 40 * time.Millisecond
	var holders [degradedRangeCount]*machine
	for step := range int(duration / writeInterval) {
		for key, previous := range holders {
			holder := s.getLeaseholder(oracle.KeyIndex(key))
			if holders[key] = holder; previous == nil || previous == holder {
				continue
			}
			if moves.totalCount++; previous == observed {
				moves.lostCount++
			} else if holder == observed {
				moves.gainedCount++
			}
		}
		s.startPut(holders[step%len(holders)], oracle.KeyIndex(step%len(holders)))
		s.runFor(writeInterval)
	}
	return moves
}

func (m *machine) getStoreStatus() store.Status { return m.getStore().GetStatus() }

func TestLeasesLeaveADegradedNodeOnceAndReturnOnce(t *testing.T) {
	t.Parallel()
	for name, fault := range slowdowns {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newManyRangeParameters(3), func(s *scenario) {
				leaseCount := s.holder.getStoreStatus().LeaseCount
				fault.inject(s, s.holder)
				moves := s.runWithWrites(fault.timeout, s.holder)
				oracle.Require(moves.lostCount == leaseCount && moves.gainedCount == 0, "%v had %d leases, and the moves are %+v", s.holder, leaseCount, moves)

				moves = s.runWithWrites(degradationDuration-fault.timeout+firstProbation-time.Second, s.holder)
				degradation := s.holder.getStoreStatus().Degradation
				oracle.Require(degradation != nil && degradation.Cause == fault.cause, "the degradation of %v is %v, expected the cause %v", s.holder, degradation, fault.cause)
				oracle.Require(moves.gainedCount == 0 && moves.totalCount <= leaseCount/2, "before the end of the probation the moves are %+v", moves)

				moves = s.runWithWrites(firstProbation, s.holder)
				oracle.Require(moves.gainedCount == leaseCount && moves.lostCount == 0, "%v had %d leases, and after its probation the moves are %+v", s.holder, leaseCount, moves)
			})
		})
	}
}

func TestLeasesStayWhenAllNodesAreSlow(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"150 ms of delay", "slow disk", "slow applies", "a tenth of the CPU", "low disk"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newManyRangeParameters(3), func(s *scenario) {
				for _, m := range s.machines {
					slowdowns[name].inject(s, m)
				}
				moves := s.runWithWrites(degradationDuration+firstProbation/2, nil)
				oracle.Require(moves.totalCount == 0, "%d leases have moved", moves.totalCount)
			})
		})
	}
}

// Every peer of those nodes is in another region, so only the peers can tell that their neighbours are as slow.
func TestLeasesStayWhenARegionsNetworkIsSlow(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(6), func(s *scenario) {
		for _, m := range s.machines {
			if m.region == s.holder.region {
				slowdowns["150 ms of delay"].inject(s, m)
			}
		}
		moves := s.runWithWrites(degradationDuration, nil)
		oracle.Require(moves.totalCount == 0, "%d leases have moved", moves.totalCount)
	})
}

func TestDegradedFollowerDoesNotSucceedAFailedOrDrainingHolder(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*machine){(*machine).crashProcess, func(m *machine) { m.process.node.StartDraining() }} {
		runScenario(t, newManyRangeParameters(3), func(s *scenario) {
			slowdowns["low disk"].inject(s, s.follower)
			s.runFor(3 * time.Second)
			stop(s.holder)
			hasMovedAll := s.waitUntil(availabilityTimeout/2, func() bool {
				oracle.Require(s.follower.getStoreStatus().LeaseCount == 0, "%v is degraded, and has taken a lease", s.follower)
				return s.otherFollower.getStoreStatus().LeaseCount == degradedRangeCount
			})
			oracle.Require(hasMovedAll, "%v lacks some of the leases", s.otherFollower)
		})
	}
}

func TestPutsNeedOnlyAMajorityWithSpace(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.follower.getStore().SetDiskLow(true)
		s.runFor(time.Second)
		s.requirePut(s.holder)

		s.otherFollower.getStore().SetDiskLow(true)
		s.runFor(time.Second)
		s.requirePutError(s.holder, meta.CodeOverloaded)
	})
}

// The rise of the delay makes the holder look failed for a moment. Each further round trip of the handover would take a second.
func TestHandoverFromASlowHolderTakesOneDelay(t *testing.T) {
	t.Parallel()
	const writeInterval, detectionDuration, delay, electionDuration = 40 * time.Millisecond, 3 * time.Second, time.Second, 300 * time.Millisecond
	p := newManyRangeParameters(3)
	p.node.System.PlanInterval = time.Hour // A lease that the planner moves between the other nodes is writable on neither.
	for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 50 * time.Millisecond {
		runScenario(t, p, func(s *scenario) {
			s.runFor(offset)
			newNetworkSlowdown(delay).inject(s, s.holder)
			for deadline := s.now + detectionDuration + delay + electionDuration; s.now < deadline; s.runFor(writeInterval) {
				for key := range oracle.KeyIndex(degradedRangeCount) {
					s.startPut(s.getLeaseholder(key), key)
				}
			}
			writableCount := s.follower.getStoreStatus().WritableLeaseCount + s.otherFollower.getStoreStatus().WritableLeaseCount
			oracle.Require(writableCount == degradedRangeCount, "the other nodes can write to %d ranges, expected %d", writableCount, degradedRangeCount)
		})
	}
}

// A late append of the holder often reaches one follower between its pre-vote and its vote for the other.
func TestElectionThatDeposesASlowHolderFindsALeaderAtOnce(t *testing.T) {
	t.Parallel()
	const writeInterval, electionTimeout = 40 * time.Millisecond, 500 * time.Millisecond
	p := newManyRangeParameters(3)
	p.regionLatency = 73 * time.Millisecond
	for offset := time.Duration(0); offset < 200*time.Millisecond; offset += 30 * time.Millisecond {
		runScenario(t, p, func(s *scenario) {
			s.runFor(offset)
			newNetworkSlowdown(time.Second).inject(s, s.holder)
			var ledAt [degradedRangeCount]time.Duration
			for deadline := s.now + 2500*time.Millisecond; s.now < deadline; s.runFor(writeInterval) {
				for key := range oracle.KeyIndex(degradedRangeCount) {
					if slices.ContainsFunc(s.machines, func(m *machine) bool { return m.getReplicaStatus(key).IsLeader }) {
						ledAt[key] = s.now
					}
					oracle.Require(s.now-ledAt[key] < electionTimeout, "the range of key %v has had no leader for %v", key, electionTimeout)
					if s.random.drawChance(50) {
						s.startPut(s.getLeaseholder(key), key)
					}
				}
			}
		})
	}
}

func TestDegradedHolderRedirectsAtOnceDuringItsHandover(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		slowdowns["150 ms of delay"].inject(s, s.holder)
		for deadline := s.now + availabilityTimeout; s.holder.getReplicaStatus(0).IsServing; s.runFor(10 * time.Millisecond) {
			oracle.Require(s.now < deadline, "%v starts no handover", s.holder)
			s.startPut(s.holder, 0)
		}
		s.runFor(20 * time.Millisecond)
		pendingBytes := s.holder.getStoreStatus().PendingBytes
		oracle.Require(pendingBytes == 0, "%v still holds %d bytes of writes that a retry would finish sooner", s.holder, pendingBytes)
		s.requireImmediateError(s.holder)
	})
}

func TestLeasesDoNotReturnToANodeThatKeepsPausing(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		for range 4 {
			injectPause(s.simulation, s.holder.process, 2500*time.Millisecond)
			moves := s.runWithWrites(firstProbation, s.holder)
			oracle.Require(moves.gainedCount == 0, "%d leases have returned to %v between its pauses", moves.gainedCount, s.holder)
		}
		moves := s.runWithWrites(firstProbation, s.holder)
		oracle.Require(moves.gainedCount > 0, "no lease returns to %v after its last pause", s.holder)
	})
}

// A client would not retry a write that is refused as overloaded, although the next leaseholder has capacity for it.
func TestNodeThatAloneIsBehindRefusesWritesAsUnavailable(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.disk.engine.SetOverloaded(true)
		s.requirePutError(s.holder, meta.CodeUnavailable)
		s.requireTakeover()
	})
}

func (s *scenario) requirePutError(m *machine, expected meta.Code) {
	var requestErr *meta.Error
	write := s.makePut(0)
	m.getStore().Write(0, &write, func(_ hlc.Timestamp, result *meta.Error) { requestErr = result })
	s.waitUntil(2*time.Second, func() bool { return requestErr != nil })
	oracle.Require(requestErr != nil && requestErr.Code == expected, "the error of a put on %v is %v, expected %v", m, requestErr, expected)
}
