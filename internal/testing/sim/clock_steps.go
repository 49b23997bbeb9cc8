package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The counters of pending steps of the cluster time.
const (
	CounterStepConfirmed  Counter = "clock step confirmed"
	CounterStepRejected   Counter = "clock step rejected"
	CounterUndecidedWatch Counter = "watch refused for an undecided expiry"
)

// clockSteps is what the operator and the oracle know of the steps of the cluster time.
type clockSteps struct {
	model *oracle.ExpiryModel
	// isConfirmed is true from a request to confirm until a step leaves none pending. A rejection can commit although its request fails.
	isConfirmed, mayHaveRejected bool
	recoveryCount                int
	hasOperator                  bool
	// lastAnswer is the newest one of a leader.
	lastAnswer agent.TimeAnswer
}

// checkClockStep takes each answer of a leader.
func (p *process) checkClockStep(answer agent.TimeAnswer) {
	s := p.machine.simulation
	steps, config := &s.clockSteps, &s.parameters.node
	if steps.model == nil {
		steps.model = oracle.NewExpiryModel(s.model, clustertime.GetStepBudget(config.Store.Retention))
	}
	// A step continues above the last expiration, and recover has its own confirmation.
	tolerance := config.System.LivenessTTL + hlc.MaxUnannouncedLead
	isExempt := steps.isConfirmed || steps.recoveryCount != int(s.counts[CounterRecovery]) || !p.versions.IsActive(clusterversion.ConfirmedClockSteps)
	if steps.model.ObserveTime(answer.Reading, s.readTrueTime(), tolerance, isExempt) {
		steps.isConfirmed, steps.recoveryCount = steps.isConfirmed && answer.PendingStep.Lead != 0, int(s.counts[CounterRecovery])
	}
	if answer.Expiration > steps.lastAnswer.Expiration {
		steps.lastAnswer = answer
	}
}

// startClockOperator draws nothing from the run's own random numbers.
func (s *simulation) startClockOperator() {
	if !s.clockSteps.hasOperator {
		s.clockSteps.hasOperator = true
		s.decideClockStepsPeriodically(newRandom(Seed(s.fingerprint)))
	}
}

// decideClockStepsPeriodically is an operator who may take any decision during faults, and confirms once the clocks are right.
func (s *simulation) decideClockStepsPeriodically(r random) {
	s.scheduleEvent(r.drawDuration(500*time.Millisecond, 2*time.Second), func() {
		switch isFaulty := s.now < s.faultsEndAt || s.isInjectingFaults; {
		case !isFaulty || r.drawChance(10):
			s.decideClockStep(clustertime.Confirmed)
		case r.drawChance(10):
			s.decideClockStep(clustertime.Rejected)
		}
		s.decideClockStepsPeriodically(r)
	})
}

func (s *simulation) decideClockStep(decision clustertime.Decision) {
	for _, m := range s.machines {
		p := m.getRunningProcess()
		// A request that can only be refused would change the schedule of every run.
		if p == nil || p.node.Member.GetLeader() != p.nodeID || !s.clockSteps.mayHaveStep(p) {
			continue
		}
		s.tracef("%v: decision %d on a clock step", m, decision)
		s.clockSteps.isConfirmed = s.clockSteps.isConfirmed || decision == clustertime.Confirmed
		s.clockSteps.mayHaveRejected = s.clockSteps.mayHaveRejected || decision == clustertime.Rejected
		p.node.Member.DecideClockStep(decision, func(_ hlc.PendingStep, err error) {
			if err == nil && decision == clustertime.Confirmed {
				s.counts[CounterStepConfirmed]++
			} else if err == nil {
				s.counts[CounterStepRejected]++
			}
		})
	}
}

func (c *clockSteps) mayHaveStep(leader *process) bool {
	_, isWallRight := leader.node.Clock.MeasureWallOffset()
	return c.lastAnswer.PendingStep.Lead != 0 || c.mayHaveRejected && !isWallRight
}

// checkedRows fails the run if a node serves a row whose expiry is undecided, by the step that the node has been told.
type checkedRows struct {
	meta.RowWriter
	firstExpiry hlc.Timestamp
}

func (c *checkedRows) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	if expiresAt != 0 {
		c.firstExpiry = min(c.firstExpiry, expiresAt)
	}
	c.RowWriter.WriteRow(key, value, timestamp, expiresAt)
}

// readDecidedRows is readStore with that check.
func (p *process) readDecidedRows(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	step, checked := p.node.Clock.GetPendingStep(), &checkedRows{RowWriter: rows, firstExpiry: hlc.MaxTimestamp}
	result, requestErr := p.readStore(read, checked)
	if requestErr == nil && step == p.node.Clock.GetPendingStep() && result.Timestamp > step.From {
		oracle.Require(checked.firstExpiry > result.Timestamp.Add(step.Lead), "node %d serves a row at %d that expires within the pending step %+v", p.nodeID, result.Timestamp, step)
	}
	return result, requestErr
}
