package frontend

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// A graceful shutdown calls the exported methods of this file in their order.

const (
	// pollInterval spaces the checks of a condition that a start or a shutdown waits for.
	pollInterval = 20 * time.Millisecond
	// Idle HTTP connections are closed after quietPeriod without a request, or after maxQuietPeriodCount of those periods.
	quietPeriod         = 100 * time.Millisecond
	maxQuietPeriodCount = 10
)

// FailHealthChecks fails those of gRPC for good. Node.CheckReady must already fail those of HTTP.
func (f *Frontend) FailHealthChecks() {
	f.health.Shutdown()
	f.checkers.recordStop(time.Now())
}

// WaitForLoadBalancers returns when those that check the node's health have removed it.
func (f *Frontend) WaitForLoadBalancers(ctx context.Context, logger *slog.Logger) {
	logWait := sync.OnceFunc(func() { logger.Info("serving until load balancers have seen their health checks fail") })
	for f.checkers.hasPendingChecker(time.Now()) && retry.SleepFor(ctx, pollInterval) == nil {
		logWait()
	}
}

// DrainPipelines tells the clients of pipelines to send further calls to another node. It follows SetNode.
func (f *Frontend) DrainPipelines() { f.services.pipelines.StartDraining() }

// EndWatchesAndKeepAlives ends all watches, and closes each busy HTTP connection with its next response.
// Closing one between two requests would race with the next, whose sender could not know whether it has run.
func (f *Frontend) EndWatchesAndKeepAlives(ctx context.Context) {
	f.watches.endWatches()
	f.isClosing.Store(true)
	for range maxQuietPeriodCount {
		if retry.SleepFor(ctx, quietPeriod) != nil || f.closingRequestCount.Swap(0) == 0 {
			return
		}
	}
}

// EndStreams ends the streams of health checks and reflection, for which FinishRequests would wait. Call it only once.
func (f *Frontend) EndStreams() { close(f.streamsEnded) }

// FinishRequests stops taking gRPC and HTTP requests, and waits for those in flight until ctx ends.
func (f *Frontend) FinishRequests(ctx context.Context) {
	f.shutDownServers(ctx)
	f.waitForInlineGets(ctx)
}

func (f *Frontend) shutDownServers(ctx context.Context) {
	defer context.AfterFunc(ctx, f.grpcServer.Stop)()
	defer context.AfterFunc(ctx, f.connections.CloseClients)() // Stop waits for unfinished handshakes.
	var group sync.WaitGroup
	group.Go(f.grpcServer.GracefulStop)
	group.Go(func() { _ = f.httpServer.Shutdown(ctx) })
	group.Wait()
}

// StopServers closes all connections, and returns when no request uses the node any more. It may be called again.
func (f *Frontend) StopServers() {
	f.stopDispatcher()
	_ = f.httpServer.Close()
	f.grpcServer.Stop()
	f.servers.Wait()
	f.httpRequests.Lock()
	defer f.httpRequests.Unlock()
	f.isStopped = true
	f.running.Store(nil)
}

// waitForInlineGets follows http.Server.Shutdown, which does not see the gets that httpapi serves inline.
func (f *Frontend) waitForInlineGets(ctx context.Context) {
	for !f.httpRequests.TryLock() {
		if retry.SleepFor(ctx, pollInterval) != nil {
			return
		}
	}
	f.httpRequests.Unlock()
}
