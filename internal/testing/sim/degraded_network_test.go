package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// nodeFailoverDuration is when docs/guarantees.md says that writes resume after a node's failure.
const nodeFailoverDuration = 3500 * time.Millisecond

// checkWritesResume writes to the ranges in turn for 10 s, and repeats a write whenever its range has another leaseholder.
// It returns an error if a write that started after nodeFailoverDuration has taken more than a second.
func (s *scenario) checkWritesResume() error {
	const duration, writeInterval, retryInterval, maxLatency = 10 * time.Second, 5 * time.Millisecond, 100 * time.Millisecond, time.Second
	writeCount, lateCount := 0, 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += writeInterval {
		key := oracle.KeyIndex(elapsed / writeInterval % degradedRangeCount)
		target := s.getLeaseholder(key)
		w := s.startPut(target, key)
		for delay := retryInterval; delay < maxLatency; delay += retryInterval {
			s.scheduleEvent(delay, func() {
				if holder := s.getLeaseholder(key); !w.isDecided && (holder != target || w.ambiguousCount == 0) {
					target = holder
					w.sendAttempt(holder, 0, func() {})
				}
			})
		}
		if elapsed >= nodeFailoverDuration {
			s.scheduleEvent(maxLatency, func() {
				if writeCount++; w.acknowledgedAt == 0 {
					lateCount++
				}
			})
		}
		s.runFor(writeInterval)
	}
	if lateCount > 0 {
		return fmt.Errorf("%d of %d writes that started %v or more after the fault took over %v", lateCount, writeCount, nodeFailoverDuration, maxLatency)
	}
	return nil
}

// injectPacketLoss has the backoff of the fault API, in which a busy connection stalls for seconds and a quiet one seldom does.
func (s *scenario) injectPacketLoss(m *machine, lossPercent float64) {
	s.slowDownNetwork(m, slowNetwork{drawDelay: func() time.Duration { return faults.DrawRepairDelay(lossPercent, s.random.Float64) }}, degradationDuration)
}

func TestLeasesLeaveANodeThatLosesPackets(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		s.injectPacketLoss(s.holder, 30)
		_ = s.checkWritesResume() // TestKnownIssuePacketLossDelaysWrites has the writes.
		status := s.holder.getStoreStatus()
		oracle.Require(status.LeaseCount == 0, "%v keeps %d leases, and its degradation is %v", s.holder, status.LeaseCount, status.Degradation)
	})
}

func TestSaturatedSystemLeaderHandsOver(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(6), func(s *scenario) {
		leader := s.findSystemLeader()
		s.slowDownNetwork(leader.machine, slowNetwork{timePerByte: 150 * time.Microsecond}, degradationDuration)
		err := s.checkWritesResume()
		oracle.Require(err == nil, "%v", err)
		oracle.Require(s.findSystemLeader() != leader, "%v still leads the system group", leader.machine)
	})
}

// startLargePut sends a put of key 0 with the largest value to m.
func (s *scenario) startLargePut(m *machine) *writer {
	write := s.makePut(0)
	write.Value = append(write.Value, make([]byte, meta.MaxValueBytes-len(write.Value))...)
	w := s.newWriter(0, write)
	w.sendAttempt(m, 0, func() {})
	return w
}

func newLargePutParameters() parameters {
	p := newParameters(3)
	p.node.Store.SplitBytes = 1 << 30
	return p
}

// The delay stands for the queue that large writes cause on a real link.
func TestLargeWriteOfADegradedLeaseholderNeedsNoRepeat(t *testing.T) {
	t.Parallel()
	runScenario(t, newLargePutParameters(), func(s *scenario) {
		s.slowDownNetwork(s.holder, slowNetwork{delay: 300 * time.Millisecond}, degradationDuration)
		var puts []*writer
		for ; s.holder.getStoreStatus().Degradation == nil; s.runFor(200 * time.Millisecond) {
			oracle.Require(len(puts) < 15, "%v is not degraded after 3 s", s.holder)
			puts = append(puts, s.startLargePut(s.holder))
		}
		s.requireEvent(2*time.Second, "the acknowledgement of each first attempt", func() bool {
			return !slices.ContainsFunc(puts, func(w *writer) bool { return w.acknowledgedAt == 0 })
		})
		s.requireEvent(nodeFailoverDuration, "another leaseholder", func() bool { return s.getLeaseholder(0) != s.holder })
	})
}

func TestLeaseLeavesADelayedHolderUnderLargeWrites(t *testing.T) {
	t.Parallel()
	runScenario(t, newLargePutParameters(), func(s *scenario) {
		s.slowDownNetwork(s.holder, slowNetwork{delay: 500 * time.Millisecond}, degradationDuration)
		transferCount := s.holder.getStoreStatus().TransferCount
		for delay := time.Duration(0); delay < 3*time.Second; delay += 400 * time.Millisecond {
			s.scheduleEvent(delay, func() { s.startLargePut(s.holder) })
		}
		s.requireEvent(3*time.Second, "the start of a transfer", func() bool { return s.holder.getStoreStatus().TransferCount > transferCount })
	})
}

// The verdict and the handover wait for the same stalled connections. That delays writes in one seed of 30 at a loss
// of 30%, and in one of three at 45%. The test ends at the first such seed, so a fix must pass all of them at both rates.
func TestKnownIssuePacketLossDelaysWrites(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	var violation error
	for _, test := range []struct {
		lossPercent float64
		seedCount   Seed
	}{{30, scenarioSeedCount}, {45, 40}} {
		for seed := Seed(0); violation == nil && seed < test.seedCount; seed++ {
			runScenarioSeed(t, seed, newManyRangeParameters(3), func(s *scenario) {
				s.injectPacketLoss(s.holder, test.lossPercent)
				violation = s.checkWritesResume()
			})
		}
	}
	testkit.RequireKnownIssue(t, violation)
}

// A verdict that waited for a sustained delay would leave the handover in the queue until other nodes' heartbeats had expired.
func TestWritesResumeBesideASaturatedSystemLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, newManyRangeParameters(6), func(s *scenario) {
		s.slowDownNetwork(s.findSystemLeader().machine, slowNetwork{timePerByte: 200 * time.Microsecond}, degradationDuration)
		err := s.checkWritesResume()
		oracle.Require(err == nil, "%v", err)
	})
}

// Each fault begins while the nodes of the earlier ones are on probation.
func TestProbationOfOtherNodesKeepsNoWorkOnASlowNode(t *testing.T) {
	t.Parallel()
	const faultDuration, recoveryDuration = 4 * time.Second, 2 * time.Second
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		for range 6 {
			slow := s.findSystemLeader().machine
			s.slowDownNetwork(slow, slowNetwork{delay: 150 * time.Millisecond}, faultDuration)
			s.runWithWrites(faultDuration, nil)
			status := slow.getStoreStatus()
			oracle.Require(status.LeaseCount == 0, "%v keeps %d leases, and its degradation is %v", slow, status.LeaseCount, status.Degradation)
			oracle.Require(s.findSystemLeader() != slow.process, "%v still leads the system group", slow)
			s.runWithWrites(recoveryDuration, nil)
		}
		leader := s.findSystemLeader()
		moves := s.runWithWrites(faultDuration, nil)
		oracle.Require(moves.totalCount == 0 && s.findSystemLeader() == leader, "the leadership or %d leases have moved between nodes on probation", moves.totalCount)
	})
}

// The handover waits behind the holder's other messages.
func TestKnownIssueSaturatedLeaseholderDelaysWrites(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		saturated := s.holder
		if saturated == s.findSystemLeader().machine {
			saturated = s.follower
		}
		s.slowDownNetwork(saturated, slowNetwork{timePerByte: 300 * time.Microsecond}, degradationDuration)
		violation = errors.Join(violation, s.checkWritesResume())
	})
	testkit.RequireKnownIssue(t, violation)
}

func checkWritesBesideADelayedHolder(t *testing.T, delay time.Duration) (violation error) {
	t.Helper()
	runScenario(t, newDistantRegionParameters(newManyRangeParameters(3)), func(s *scenario) {
		s.slowDownNetwork(s.holder, slowNetwork{delay: delay}, degradationDuration)
		violation = errors.Join(violation, s.checkWritesResume())
	})
	return violation
}

func TestWritesResumeBesideADelayedLeaseholder(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkWritesBesideADelayedHolder(t, 2200*time.Millisecond))
}

// The former holder's heartbeats would keep its epoch, and its report to the successor has the same delay.
func TestWritesDoNotWaitForADelayedPredecessor(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkWritesBesideADelayedHolder(t, 2500*time.Millisecond))
}
