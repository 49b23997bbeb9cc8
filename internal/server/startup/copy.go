package startup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// PrepareRestart returns nil if the process goes on after cause, which is the error with which an attempt to start, or the node, has ended.
func (s *Starter) PrepareRestart(cause error) error {
	s.state.IsSuspended, s.state.IsRecovered = errors.Is(cause, ErrSuspended), errors.Is(cause, errRecovered)
	nodeID := s.config.Directory.GetIdentity().NodeID
	switch {
	case s.state.IsSuspended || s.state.IsRecovered:
		return nil
	case !node.NeedsNewIdentity(cause) || errors.Is(cause, system.ErrDiverged):
		return cause
	case errors.Is(cause, system.ErrStaleDisk) && nodeID != 0 && !s.config.Directory.IsCopy():
		s.config.Logger.Warn("removing the seal of the data directory", "reason", cause)
		return s.config.Directory.MarkAsCopy()
	}
	s.config.Logger.Warn("setting the data aside and joining under a new node ID", "former_node", nodeID, "reason", cause)
	if err := s.config.Directory.ResetIdentity(); err != nil {
		return fmt.Errorf("set the data aside: %w", err)
	}
	return nil
}

// explainSuspension returns why the node of report does not run, and what ends that.
func explainSuspension(report *recovery.Report) string {
	if report.IsCopy && report.StagedGeneration == 0 {
		return fmt.Sprintf(`the data directory of node %d is a copy, so it neither votes nor serves; it joins under a new node ID `+
			`once every range has a majority without it; to restore the cluster from copies, run "tidemark recover"`, report.NodeID)
	}
	return `the node is suspended until "tidemark recover" finishes; if that has failed, run it again`
}

// retireCopy ends the suspension of a copy through endSuspension, once the cluster can do without it.
func (s Services) retireCopy(ctx context.Context, report *recovery.Report, endSuspension func(cause error)) {
	request := system.RetireRequest{NodeID: report.NodeID, Address: report.Self.Address, AcknowledgedCounter: report.AcknowledgedCounter}
	err := s.Discovery.WaitForRetirement(ctx, request, report.View)
	_ = s.Recovery.callSuspended(func(suspended *recovery.SuspendedNode) error { // It fails after a commit, which has ended the suspension.
		if !suspended.IsInRecovery() {
			s.Recovery.suspended = nil
			endSuspension(cmp.Or(err, system.ErrStaleDisk))
		}
		return nil
	})
}
