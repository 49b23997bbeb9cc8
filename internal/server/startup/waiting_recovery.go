package startup

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// announceUnlessSuspended is AnnounceSelf, whose wait for the --join addresses a recover command can end.
func (s *Starter) announceUnlessSuspended(ctx context.Context, services Services, view *system.View) (discovery.AnnounceResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error)
	go func() {
		err := s.serveRecoveryWhileWaiting(ctx, services.Recovery, view)
		cancel()
		served <- err
	}()
	announced, err := services.Discovery.AnnounceSelf(ctx, s.config.Directory.GetIdentity().NodeID, view)
	cancel()
	if serveErr := <-served; serveErr != nil {
		return announced, serveErr
	}
	return announced, err
}

// serveRecoveryWhileWaiting returns nil when ctx ends. It opens the storage only for a report, so that a preview does not end the wait.
func (s *Starter) serveRecoveryWhileWaiting(ctx context.Context, service *RecoveryService, view *system.View) error {
	defer service.waitingReport.Store(nil)
	select {
	case <-ctx.Done():
		return nil
	case <-service.reportRequests:
	}
	if err := s.config.RunOnStoppedNode(ctx, view, func(_ context.Context, stopped *node.Node) error {
		report, err := s.takeStoppedReport(stopped)
		if report.IsSuspended = true; err == nil {
			service.waitingReport.Store(report)
		}
		return err
	}); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-service.suspensionRequests:
		return ErrSuspended
	}
}
