package state

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// StepStateCommand sets State.ClockStep.
type StepStateCommand struct{ clustertime.StepState }

func (c StepStateCommand) applyTo(s *State) error {
	s.ClockStep = c.StepState
	return nil
}

func (c StepStateCommand) toCommandProto() *controlv1.Command {
	message := c.ToProto()
	if message == nil {
		message = &controlv1.StepState{}
	}
	return &controlv1.Command{Kind: &controlv1.Command_SetStepState{SetStepState: message}}
}

// RecordRestartCommand adds a restart of the cluster time to State.Restarts.
type RecordRestartCommand struct{ Restart hlc.Restart }

// applyTo ignores a restart without a heartbeat. The next one would have no higher MinStalenessTimestamp, and so look like a rollback.
func (c RecordRestartCommand) applyTo(s *State) error {
	if c.Restart.StepID > s.Restarts.GetLast().StepID && s.GetHighestExpiration() > hlc.Timestamp(c.Restart.StepID) {
		s.previousStepID = s.FindPreviousStep(c.Restart)
		s.Restarts = s.Restarts.AppendRestart(c.Restart)
		s.ViewVersion++
	}
	return nil
}

// FindPreviousStep returns previousStepID as of the step of restart, which need not be recorded yet.
// It ignores a restart that has only continued the time, as one does until most nodes are back.
func (s *State) FindPreviousStep(restart hlc.Restart) hlc.StepID {
	last := s.Restarts.GetLast()
	hasOnlyContinued := hlc.Timestamp(last.StepID).Sub(last.MinStalenessTimestamp) <= hlc.MaxSampleError
	if restart.StepID <= last.StepID || restart.MinStalenessTimestamp == last.MinStalenessTimestamp && hasOnlyContinued {
		return s.previousStepID
	}
	return last.StepID
}

func (c RecordRestartCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RecordRestart{RecordRestart: apiconvert.EncodeRestart(c.Restart)}}
}
