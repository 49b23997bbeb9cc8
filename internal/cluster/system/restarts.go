package system

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// enqueueRestart follows a heartbeat, whose entry it shares. So the restart is recorded before any node serves in it.
func (l *leader) enqueueRestart() {
	restart := l.timekeeper.GetReading(0, l.Time.ReadMonotonic()).GetRestart()
	if restart.StepID > l.state.restarts.GetLast().StepID && l.config.Versions.IsActive(clusterversion.RecordedRestarts) {
		l.proposals.enqueueCommand(recordRestartCommand{restart}, func(error) {})
	}
}

type recordRestartCommand struct{ restart hlc.Restart }

// applyTo ignores a restart without a heartbeat. The next one would have no higher floor, and so look like a rollback.
func (c recordRestartCommand) applyTo(s *state) error {
	if c.restart.StepID > s.restarts.GetLast().StepID && s.getHighestExpiration() > hlc.Timestamp(c.restart.StepID) {
		s.previousStepID = s.findPreviousStep(c.restart)
		s.restarts = s.restarts.AppendRestart(c.restart)
		s.viewVersion++
	}
	return nil
}

// findPreviousStep returns previousStepID as of the step of restart, which need not be recorded yet.
// It ignores a restart that has only continued the time, as one does until most nodes are back.
func (s *state) findPreviousStep(restart hlc.Restart) hlc.StepID {
	last := s.restarts.GetLast()
	hasOnlyContinued := hlc.Timestamp(last.StepID).Sub(last.MinStalenessTimestamp) <= hlc.MaxSampleError
	if restart.StepID <= last.StepID || restart.MinStalenessTimestamp == last.MinStalenessTimestamp && hasOnlyContinued {
		return s.previousStepID
	}
	return last.StepID
}

func (c recordRestartCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_RecordRestart{RecordRestart: apiconvert.EncodeRestart(c.restart)}}
}

// storeObservedRestart takes a sample before the node's clock does. Like recordRestartCommand, it ignores a restart without a heartbeat.
func (a *Agent) storeObservedRestart(sample hlc.Reading) {
	view, restart := *a.GetView(), sample.GetRestart()
	if restart == view.ObservedRestarts.GetLast() || sample.Expiration <= hlc.Timestamp(restart.StepID) {
		return
	}
	view.ObservedRestarts = view.ObservedRestarts.ListBefore(restart).AppendRestart(restart)
	if a.view.Store(&view); a.dependencies.OnViewChange != nil {
		a.dependencies.OnViewChange(&view, true)
	}
}

// ListUnrecordedRestarts returns the observed restarts before the first recorded one. The view must have been loaded after reading.
func (v *View) ListUnrecordedRestarts(reading hlc.Reading) hlc.Restarts {
	if !reading.HasSample() {
		return nil
	}
	return v.ObservedRestarts.ListBefore(v.Restarts.AppendReading(reading)[0])
}
