package startup

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// Errors after which PrepareRestart lets the process go on.
var (
	// ErrSuspended is the error with which a node must end after RecoveryService.GetSuspensionRequests has delivered a request.
	ErrSuspended = errors.New("a recover command has suspended the node")
	errRecovered = errors.New("the node has rebuilt its storage")
)

// runRecovery opens the storage without running the node. It serves the recover command until that commits
// a plan, unless staged is committed already, and applies the plan. staged may be nil.
func (s *Starter) runRecovery(ctx context.Context, services Services, view *system.View, staged *recovery.NodePlan) error {
	s.state.HasReceivedPlan = false
	return s.config.RunOnStoppedNode(ctx, view, func(ctx context.Context, stopped *node.Node) (err error) {
		if staged == nil || staged.Generation != s.config.Directory.GetGeneration() {
			if staged, err = s.waitForCommit(ctx, services, stopped, staged); err != nil {
				return err
			}
		}
		s.config.Logger.Warn("rebuilding the storage for a new cluster generation", "generation", staged.Generation, "replica_count", len(staged.Store.Ranges))
		if err := s.config.Directory.SetGeneration(staged.Generation, staged.Store.WriteLowerBound); err != nil {
			return err
		}
		return staged.Apply(stopped, s.config.Directory)
	})
}

func (s *Starter) takeStoppedReport(stopped *node.Node) (report *recovery.Report, err error) {
	report = s.config.StartReport(stopped)
	report.Outcome, err = recovery.LoadOutcome(s.config.Directory)
	return report, errors.Join(err, report.TakeInventories(stopped))
}

func (s *Starter) waitForCommit(ctx context.Context, services Services, stopped *node.Node, staged *recovery.NodePlan) (*recovery.NodePlan, error) {
	report, err := s.takeStoppedReport(stopped)
	if err != nil {
		return nil, err
	}
	s.config.Logger.Warn(explainSuspension(report))
	suspended := recovery.NewSuspendedNode(report, s.config.Directory, staged)
	services.Recovery.setSuspended(suspended)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	getStagedClusterID := func() (clusterID string) {
		_ = services.Recovery.callSuspended(func(suspended *recovery.SuspendedNode) error { // It fails once the suspension has ended.
			clusterID = suspended.GetStagedClusterID()
			return nil
		})
		return clusterID
	}
	go func() { cancel(services.Discovery.WaitForRemoval(ctx, report.NodeID, report.View, getStagedClusterID)) }()
	if report.IsCopy {
		go services.retireCopy(ctx, report, cancel)
	} else {
		go services.Discovery.AnnounceMove(ctx, report.NodeID, report.View)
	}
	select {
	case <-services.Recovery.committed:
		s.state.HasReceivedPlan = suspended.HasReceivedPlan()
		return recovery.LoadPlan(s.config.Directory)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
