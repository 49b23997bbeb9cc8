package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const largeStep = 24 * time.Hour

func newPendingStepParameters() parameters {
	p := newParameters(3)
	p.node.Store.Retention, p.node.System.ClockStepDelay = 10*time.Second, 5*time.Second
	return p
}

// readFirstRow returns the lifetime of key 0 at the closed timestamp of m.
func (s *scenario) readFirstRow(m *machine) (row meta.Lifetime, requestErr *meta.Error) {
	read := &meta.Read{RangeID: s.model.GetRange(0).Descriptor.RangeID, Mode: meta.ReadBounded, Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
	_, requestErr = m.process.readStore(read, &row)
	return row, requestErr
}

func (s *scenario) requireFirstRow(isExpected bool) {
	for _, m := range s.machines {
		s.requireEvent(15*time.Second, "an answer", func() bool { _, requestErr := s.readFirstRow(m); return requestErr == nil })
		s.runFor(time.Second)
		row, requestErr := s.readFirstRow(m)
		oracle.Require(requestErr == nil && (row.Timestamp != 0) == isExpected, "%v reads %+v with error %v, expected a row: %t", m, row, requestErr, isExpected)
	}
}

func (s *scenario) requireRefusedFirstRow() {
	for _, m := range s.machines {
		s.requireEvent(20*time.Second, "a refusal", func() bool {
			_, requestErr := s.readFirstRow(m)
			return requestErr != nil && requestErr.AwaitsClockDecision()
		})
	}
}

// rebootAllMachines does not wait for progress, which a pending step prevents.
func (s *scenario) rebootAllMachines() {
	for _, m := range s.machines {
		m.restartAfter(time.Second)
	}
	s.runFor(2 * time.Second)
}

func TestLargeClockStepWaitsForItsDecision(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		resolveStep func(s *scenario)
		isRowKept   bool
	}{
		"confirmation":     {func(s *scenario) { s.decideClockStep(clustertime.Confirmed) }, false},
		"rejection":        {func(s *scenario) { s.decideClockStep(clustertime.Rejected) }, true},
		"corrected clocks": {func(s *scenario) { s.stepAllClocks(-largeStep) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, isReboot := range []bool{false, true} {
				runScenario(t, newPendingStepParameters(), func(s *scenario) {
					s.requireExpiringPut(time.Hour)
					if s.stepAllClocks(largeStep); isReboot {
						s.rebootAllMachines()
					}
					s.requireRefusedFirstRow()
					// The step outlasts its leader, a further reboot and the retention.
					s.findSystemLeader().machine.restartAfter(time.Second)
					s.runFor(10 * time.Second)
					s.rebootAllMachines()
					s.runFor(30 * time.Second)
					s.requireRefusedFirstRow()
					test.resolveStep(s)
					s.requireFirstRow(test.isRowKept)
					s.rebootAllMachines()
					s.runFor(30 * time.Second)
					s.requireFirstRow(test.isRowKept)
				})
			}
		})
	}
}

// Only one follower has logged the commit of the only row with a TTL, and any one node is late.
func TestRowFromJustBeforeAPowerLossMakesAStepWait(t *testing.T) {
	t.Parallel()
	for lateIndex := range 3 {
		runScenario(t, newPendingStepParameters(), func(s *scenario) {
			s.requireExpiringPut(time.Hour)
			s.stepAllClocks(largeStep)
			for i, m := range s.machines {
				downtime := time.Second
				if i == lateIndex {
					downtime = 10 * time.Second
				}
				m.restartAfter(downtime)
			}
			s.runFor(12 * time.Second)
			s.requireRefusedFirstRow()
		})
	}
}

// The system group's majority has no replica of the row.
func TestAbsentMajorityOfARangeMakesAStepWait(t *testing.T) {
	t.Parallel()
	p := newPendingStepParameters()
	p.machineCount = 9
	for _, ttl := range []time.Duration{time.Hour, 0} {
		runScenario(t, p, func(s *scenario) {
			s.runFor(20 * time.Second)
			s.requireExpiringPut(ttl)
			s.stepAllClocks(largeStep)
			descriptor := s.model.GetRange(0).Descriptor
			for _, m := range s.machines {
				downtime := time.Second
				if _, hasReplica := descriptor.FindNode(m.process.nodeID); hasReplica {
					downtime = 20 * time.Second
				}
				m.restartAfter(downtime)
			}
			s.runFor(40 * time.Second)
			hasStepped := s.readClusterTime().Sub(s.readTrueTime()) > largeStep/2
			oracle.Require(hasStepped == (ttl == 0), "with a TTL of %v, the time has stepped: %t", ttl, hasStepped)
		})
	}
}

func TestSmallClockStepsAddUp(t *testing.T) {
	t.Parallel()
	runScenario(t, newPendingStepParameters(), func(s *scenario) {
		s.requireExpiringPut(time.Hour)
		s.stepAllClocks(8 * time.Second)
		s.runFor(15 * time.Second)
		s.requireClusterOffset(8 * time.Second)
		s.stepAllClocks(8 * time.Second)
		s.runFor(15 * time.Second)
		step := s.holder.process.node.Clock.GetPendingStep()
		oracle.Require(step.Lead > 7*time.Second, "the pending step is %+v, expected the second one", step)
		s.requireFirstRow(true) // Its expiry is beyond the step.
	})
}

// The follower receives entries and closed timestamps, but no answer to a heartbeat.
func TestFollowerThatMissesAPendingStepServesNoExpiringRow(t *testing.T) {
	t.Parallel()
	runScenario(t, newPendingStepParameters(), func(s *scenario) {
		s.requireExpiringPut(time.Hour)
		follower := s.findSystemFollower()
		s.isolateMachine(follower, systemChannels, time.Minute)
		s.stepAllClocks(largeStep)
		s.runFor(20 * time.Second)
		oracle.Require(follower.process.node.Clock.GetPendingStep() == hlc.PendingStep{}, "the follower has learned of the step")
		_, requestErr := s.readFirstRow(follower)
		oracle.Require(requestErr != nil && requestErr.Code == meta.CodeUnavailable, "the follower answers with the error %v, expected a refusal", requestErr)
	})
}

// The closed timestamps that the follower receives meanwhile agree with its wall clock.
func TestFollowerWithoutHeartbeatsServesExpiringRowsIfNoStepIsPending(t *testing.T) {
	t.Parallel()
	runScenario(t, newPendingStepParameters(), func(s *scenario) {
		s.requireExpiringPut(time.Hour)
		follower := s.findSystemFollower()
		s.isolateMachine(follower, systemChannels, time.Minute)
		s.runFor(10 * time.Second)
		s.isolateMachine(follower, allChannels, time.Minute)
		s.runFor(10 * time.Second)
		row, requestErr := s.readFirstRow(follower)
		oracle.Require(requestErr == nil && row.Timestamp != 0, "the follower reads %+v with error %v, expected the row", row, requestErr)
	})
}

// suspendAllMachines stops the monotonic clocks for duration, as the sleep of a laptop does. The wall clocks stay right.
func (s *scenario) suspendAllMachines(duration time.Duration) {
	for _, m := range s.machines {
		s.suspendMachine(m, time.Second)
	}
	s.stepAllClocks(duration - time.Second)
	s.runFor(time.Second)
}

// Only a step waits for ClockStepDelay. A refusal changes no row, so it begins and ends with the lead of the wall clocks.
func TestPendingStepDoesNotWaitForTheStepDelay(t *testing.T) {
	t.Parallel()
	p := newPendingStepParameters()
	p.node.System.ClockStepDelay = time.Minute
	runScenario(t, p, func(s *scenario) {
		s.requireExpiringPut(time.Hour)
		s.suspendAllMachines(largeStep)
		s.requireEvent(7*time.Second, "a pending step", func() bool { return s.holder.process.node.Clock.GetPendingStep().Lead != 0 })
		s.requireRefusedFirstRow()
		s.stepAllClocks(-largeStep)
		s.requireFirstRow(true)
	})
}

// The leases outlast the suspension, because they end by the monotonic clocks.
func TestKnownIssueRowsExpireLateJustAfterASuspensionOfAllMachines(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newPendingStepParameters(), func(s *scenario) {
		s.requireExpiringPut(time.Hour)
		s.runFor(3 * time.Second)
		s.suspendAllMachines(largeStep)
		if row, requestErr := s.readFirstRow(s.holder); requestErr == nil && row.Timestamp != 0 {
			violation = fmt.Errorf("a row with a TTL of 1h is served after a suspension of %v", largeStep)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

func TestKnownIssueStepShortensATTLFromAfterTheSuspension(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newPendingStepParameters(), func(s *scenario) {
		s.suspendAllMachines(largeStep)
		s.requireExpiringPut(time.Hour)
		s.requireRefusedFirstRow()
		s.decideClockStep(clustertime.Confirmed)
		s.runFor(10 * time.Second)
		if row, requestErr := s.readFirstRow(s.holder); requestErr == nil && row.Timestamp == 0 {
			violation = errors.New("a row with a TTL of 1h is absent within a minute of its put, although all wall clocks are right")
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
