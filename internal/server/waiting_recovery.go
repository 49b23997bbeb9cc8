package server

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// announceUnlessSuspended is AnnounceSelf, whose wait for the --join addresses a recover command can end.
func (p *process) announceUnlessSuspended(ctx context.Context, front *frontend, view *system.View) (discovery.AnnounceResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error)
	go func() {
		err := p.serveRecoveryWhileWaiting(ctx, front.recovery, view)
		cancel()
		served <- err
	}()
	announced, err := front.discovery.AnnounceSelf(ctx, p.directory.GetIdentity().NodeID, view)
	cancel()
	if serveErr := <-served; serveErr != nil {
		return announced, serveErr
	}
	return announced, err
}

// serveRecoveryWhileWaiting returns nil when ctx ends. It opens the storage only for a report, so that a preview does not end the wait.
func (p *process) serveRecoveryWhileWaiting(ctx context.Context, service *recoveryService, view *system.View) error {
	defer service.waitingReport.Store(nil)
	select {
	case <-ctx.Done():
		return nil
	case <-service.reportRequests:
	}
	if err := p.runOnStoppedNode(ctx, view, func(_ context.Context, stopped *node.Node) error {
		report, err := p.takeStoppedReport(stopped)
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
		return errSuspended
	}
}
