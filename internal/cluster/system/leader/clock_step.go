package leader

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

func (l *Leader) newStepLimit() clustertime.StepLimit {
	return clustertime.StepLimit{
		State:        l.state.ClockStep,
		IsActive:     func() bool { return l.config.Versions.IsActive(clusterversion.ConfirmedClockSteps) },
		GetRetention: func() time.Duration { return l.state.GetSettings()[settings.Retention] },
		CoversAllRanges: func(isSelected func(meta.NodeID) bool) bool {
			var others []meta.NodeID
			for _, node := range l.state.Nodes {
				if !isSelected(node.ID) {
					others = append(others, node.ID)
				}
			}
			return l.state.Counts.HasMajorityWithout(others)
		},
	}
}

// enqueueStepState precedes each heartbeat, whose answer therefore has the pending step.
func (l *Leader) enqueueStepState() {
	if next := l.timekeeper.GetStepState(); next != l.proposedClockStep {
		l.proposedClockStep = next
		l.proposals.enqueueCommand(state.StepStateCommand{StepState: next}, func(err error) {
			if err != nil {
				l.proposedClockStep = l.state.ClockStep
			}
		})
	}
}

// DecideClockStep passes done the pending step once decision has committed.
func (l *Leader) DecideClockStep(decision clustertime.Decision, done func(hlc.PendingStep, error)) {
	if step, err := l.timekeeper.DecideStep(decision); err != nil {
		done(step, err)
	} else {
		l.enqueueStepState()
		l.proposals.enqueueUrgently(state.StepStateCommand{StepState: l.timekeeper.GetStepState()}, func(err error) { done(step, err) })
	}
}
