package clustertime

import (
	"cmp"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// A step that only wall clocks vouch for shortens every TTL if they are wrong. So the cluster takes such steps by itself only
// within a budget, or if no row has a TTL. Otherwise the time continues without the step, which changes no row whatever
// the operator decides. See journal/confirmed-clock-steps.md.

// maxStepBudget exceeds the duration of a reboot.
const maxStepBudget = 10 * time.Minute

// GetStepBudget returns by how much steps may shorten a TTL without a confirmation. The retention keeps such a row readable in the past.
func GetStepBudget(retention time.Duration) time.Duration {
	return min(cmp.Or(retention, maxStepBudget), maxStepBudget)
}

// Decision is an operator's answer to a pending step.
type Decision uint8

// The decisions. The system log stores these values.
const (
	Undecided Decision = iota
	Confirmed
	// Rejected ignores the lead for as long as the wall clocks keep it.
	Rejected
)

// StepState is replicated by the system group. Its zero value has no step, and a full budget.
type StepState struct {
	// Step is the one that the cluster time has not taken.
	Step     hlc.PendingStep
	Decision Decision
	// BudgetFullAt is when the budget has regained the earlier steps, at the maximum slew rate.
	BudgetFullAt hlc.Timestamp
}

// GetPendingStep returns what the nodes must know.
func (s StepState) GetPendingStep() hlc.PendingStep {
	if s.Decision == Rejected {
		return hlc.PendingStep{}
	}
	return s.Step
}

// planStep divides the lead of the wall clocks over present into the step to take now, and the next state.
func (s StepState) planStep(present hlc.Timestamp, lead, budget time.Duration, hasExpiringRows bool) (step time.Duration, next StepState) {
	if s.Decision == Confirmed {
		step = max(min(lead, s.Step.Lead), 0)
		rest, next := StepState{}.planStep(present.Add(step), lead-step, budget, hasExpiringRows)
		return step + rest, next
	}
	spent := max(s.BudgetFullAt.Sub(present), 0) / slewDivisor
	allowance := max(budget-spent, hlc.MaxUnannouncedLead)
	switch next = s; {
	case lead <= allowance:
		step, next = max(lead, 0), StepState{BudgetFullAt: s.BudgetFullAt}
	case s.Decision == Rejected && (lead-s.Step.Lead).Abs() <= allowance:
		step = max(lead-s.Step.Lead, 0)
		next.Step.Lead = lead - step
	case !hasExpiringRows:
		return lead, StepState{}
	default:
		next.Step, next.Decision = hlc.PendingStep{From: cmp.Or(s.GetPendingStep().From, present), Lead: lead}, Undecided
	}
	if step > 0 {
		next.BudgetFullAt = present.Add(step + min(spent+step, budget)*slewDivisor)
	}
	return step, next
}

// ToProto returns the message for s, which is nil for the zero value.
func (s StepState) ToProto() *controlv1.StepState {
	if s == (StepState{}) {
		return nil
	}
	return &controlv1.StepState{From: int64(s.Step.From), LeadNanos: int64(s.Step.Lead), Decision: uint32(s.Decision), BudgetFullAt: int64(s.BudgetFullAt)}
}

// ParseStepState is the inverse of StepState.ToProto.
func ParseStepState(v *wire.Validator, m *controlv1.StepState) StepState {
	return StepState{
		Step:         hlc.PendingStep{From: hlc.Timestamp(m.GetFrom()), Lead: time.Duration(m.GetLeadNanos())},
		Decision:     wire.ParseEnum(v, m.GetDecision(), Rejected),
		BudgetFullAt: hlc.Timestamp(m.GetBudgetFullAt()),
	}
}

// StepLimit connects a Keeper to what the system group knows.
type StepLimit struct {
	State StepState
	// IsActive reports whether every node refuses the rows of a pending step. If it is nil, no step is limited.
	IsActive func() bool
	// GetRetention returns the cluster's, or zero if that is not known yet.
	GetRetention func() time.Duration
	// CoversAllRanges reports whether the nodes for which isSelected is true have a majority of each range.
	CoversAllRanges func(isSelected func(meta.NodeID) bool) bool
}

// expiryReport is what a heartbeat says of its node's rows.
type expiryReport struct {
	lastExpiry hlc.Timestamp
	// canWrite is true if the node may have proposed further rows since.
	canWrite   bool
	receivedAt hlc.Instant
}

// SetStepLimit precedes the first UpdateTime.
func (k *Keeper) SetStepLimit(limit StepLimit) { k.limit = limit }

// GetStepState returns what must be committed before any later heartbeat.
func (k *Keeper) GetStepState() StepState { return k.limit.State }

// RecordExpiry takes the meta.CollectionReport.LastExpiry of a node whose disk is accepted, and whether that node was live.
func (k *Keeper) RecordExpiry(nodeID meta.NodeID, lastExpiry hlc.Timestamp, isLive bool, now hlc.Instant) {
	k.expiries[nodeID] = expiryReport{lastExpiry: lastExpiry, canWrite: isLive, receivedAt: now}
}

// DecideStep returns the step that decision applies to, or an error if there is none.
func (k *Keeper) DecideStep(decision Decision) (hlc.PendingStep, error) {
	next := k.limit.State
	if next.Step.Lead == 0 {
		return next.Step, meta.NewError(meta.CodeConditionFailed, "no step of the cluster time is pending")
	}
	next.Decision = decision
	k.setStepState(next)
	return next.Step, nil
}

func (k *Keeper) setStepState(next StepState) {
	if next.GetPendingStep().Lead != k.limit.State.GetPendingStep().Lead {
		k.reading.MinTimeOfDay = k.reading.Time
	}
	k.limit.State = next
}

func (k *Keeper) planStep(present hlc.Timestamp, lead time.Duration, hasExpiringRows bool) (time.Duration, StepState) {
	if k.limit.IsActive == nil || !k.limit.IsActive() {
		return max(lead, 0), k.limit.State
	}
	return k.limit.State.planStep(present, lead, GetStepBudget(k.limit.GetRetention()), hasExpiringRows)
}

func (k *Keeper) hasReportedExpiryAfter(present hlc.Timestamp) bool {
	for _, report := range k.expiries {
		if report.lastExpiry > present {
			return true
		}
	}
	return false
}

// mayHaveExpiringRows is false if no node has reported a row that expires after present, and the nodes with a report for which
// isCurrent is true have logged every acknowledged write.
func (k *Keeper) mayHaveExpiringRows(present hlc.Timestamp, isCurrent func(expiryReport) bool) bool {
	return k.limit.IsActive == nil || k.hasReportedExpiryAfter(present) || !k.limit.CoversAllRanges(func(nodeID meta.NodeID) bool {
		report, hasReported := k.expiries[nodeID]
		return hasReported && isCurrent(report)
	})
}

// followLead stops the time if it may step toward wall clocks that have gained change on their known lead. Otherwise it records their lead.
func (k *Keeper) followLead(now hlc.Instant, change time.Duration) {
	isRecent := func(report expiryReport) bool { return now.Sub(report.receivedAt) <= k.config.LivenessTTL }
	hasExpiringRows := now < k.nextProbeAt || k.mayHaveExpiringRows(k.reading.Time, isRecent)
	if step, next := k.planStep(k.reading.Time, k.limit.State.Step.Lead+change, hasExpiringRows); k.isCorrection(step) {
		k.wallLead = change
		k.stopTime(stoppedForWallClocks, now)
	} else if next != k.limit.State {
		k.wallLead = 0
		k.setStepState(next)
	}
}

// updatePendingStep is the part of followLead that need not wait for Config.StepDelay, because it changes no row.
// During that delay, nodes would serve rows that have expired, and accept TTLs that the step then shortens.
func (k *Keeper) updatePendingStep(change time.Duration) {
	former, present := k.limit.State, k.reading.Time
	step, next := k.planStep(present, former.Step.Lead+change, k.hasReportedExpiryAfter(present))
	if former.Decision == Undecided && !k.isCorrection(step) && next != former {
		k.wallLead = 0
		k.setStepState(next)
	}
}

// limitStep returns where the stopped time continues, from counted through target. Monotonic clocks vouch for counted.
// isKnown is false while further reports could allow the whole step.
func (k *Keeper) limitStep(now hlc.Instant, counted, target hlc.Timestamp) (_ hlc.Timestamp, _ StepState, isKnown bool) {
	isFinal := func(report expiryReport) bool { return !report.canWrite && report.receivedAt >= k.stoppedAt }
	lead, isRestart := target.Sub(counted), k.stopReason != stoppedForWallClocks
	step, next := k.planStep(counted, lead, k.mayHaveExpiringRows(counted, isFinal))
	if unlimited, _ := k.planStep(counted, lead, false); step < unlimited && !k.hasReportedExpiryAfter(counted) {
		if now.Sub(k.stoppedAt) < k.config.LivenessTTL*3/2 {
			return 0, next, false
		}
		if !isRestart {
			k.nextProbeAt = now.Add(probeIntervalTTLs * k.config.LivenessTTL)
		}
	}
	switch former := k.limit.State; {
	case !isRestart:
	case next.GetPendingStep().Lead != 0:
		skipped := min(max(k.highestExpiration.Add(hlc.MaxUnannouncedLead).Sub(counted)+1-step, 0), next.Step.Lead-1)
		step, next.Step = step+skipped, hlc.PendingStep{From: min(next.Step.From, k.highestExpiration), Lead: next.Step.Lead - skipped}
	case next.Step.Lead == 0 && former.Step.Lead-step > hlc.MaxUnannouncedLead:
		// The reports of nodes that have kept the cluster time hide the lead, so only the running keeper ends it.
		next.Step, next.Decision = hlc.PendingStep{From: former.Step.From, Lead: former.Step.Lead - step}, former.Decision
	}
	return counted.Add(step), next, true
}
