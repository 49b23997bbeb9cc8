package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// DecideClockStep passes done the pending step once decision has committed. It follows the calling convention of SetMembership.
func (m *Member) DecideClockStep(decision clustertime.Decision, done func(hlc.PendingStep, error)) {
	m.runOnLeader(func(err error) { done(hlc.PendingStep{}, err) }, func(l *leader) {
		if step, err := l.timekeeper.DecideStep(decision); err != nil {
			done(step, err)
		} else {
			l.enqueueStepState()
			l.proposals.enqueueUrgently(stepStateCommand{l.timekeeper.GetStepState()}, func(err error) { done(step, err) })
		}
	})
}

func newStepLimit(r *replica) clustertime.StepLimit {
	return clustertime.StepLimit{
		State:        r.state.clockStep,
		IsActive:     func() bool { return r.config.Versions.IsActive(clusterversion.ConfirmedClockSteps) },
		GetRetention: func() time.Duration { return r.state.getSettings()[settings.Retention] },
		CoversAllRanges: func(isSelected func(meta.NodeID) bool) bool {
			var others []meta.NodeID
			for _, node := range r.state.nodes {
				if !isSelected(node.id) {
					others = append(others, node.id)
				}
			}
			return r.state.counts.HasMajorityWithout(others)
		},
	}
}

// enqueueStepState precedes each heartbeat, whose answer therefore has the pending step.
func (l *leader) enqueueStepState() {
	if next := l.timekeeper.GetStepState(); next != l.proposedClockStep {
		l.proposedClockStep = next
		l.proposals.enqueueCommand(stepStateCommand{next}, func(err error) {
			if err != nil {
				l.proposedClockStep = l.state.clockStep
			}
		})
	}
}

type stepStateCommand struct{ clustertime.StepState }

func (c stepStateCommand) applyTo(s *state) error {
	s.clockStep = c.StepState
	return nil
}

func (c stepStateCommand) toCommandProto() *controlv1.Command {
	message := c.ToProto()
	if message == nil {
		message = &controlv1.StepState{}
	}
	return &controlv1.Command{Kind: &controlv1.Command_SetStepState{SetStepState: message}}
}
