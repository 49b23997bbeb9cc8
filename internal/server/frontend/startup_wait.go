package frontend

import (
	"context"
	"net/http"
	"time"
)

const (
	// restartTimeout is how long after a restart requests wait for the node. A later start is not imminent, so they fail at once.
	restartTimeout = 15 * time.Second
	// MaxStartupWait leaves a request with the default timeout time to run.
	MaxStartupWait = 3 * time.Second
	// firstHeartbeatTimeout is short, because a node in a cut-off region serves reads without one.
	firstHeartbeatTimeout = time.Second
)

// endRestartWhenLive follows SetNode. Before its first heartbeat, a gateway takes itself for cut off, and gives up early.
func (f *Frontend) endRestartWhenLive(isLive func() bool) {
	defer f.endRestart()
	for deadline := time.Now().Add(firstHeartbeatTimeout); f.isRestarting() && !isLive() && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

func (f *Frontend) isRestarting() bool {
	select {
	case <-f.restartEnded:
		return false
	default:
		return true
	}
}

// waitForStartup delays a request until a restarting node can serve it.
// A proxy without health checks, such as nginx, sends requests as soon as the port is open.
func (f *Frontend) waitForStartup(ctx context.Context, timeout time.Duration) {
	if f.isRestarting() {
		select {
		case <-f.restartEnded:
		case <-ctx.Done():
		case <-time.After(min(timeout, MaxStartupWait)):
		}
	}
}

// findRunningNode returns nil if the node does not start in time for request.
func (f *Frontend) findRunningNode(request *http.Request) *runningNode {
	if f.isRestarting() {
		timeout, err := time.ParseDuration(request.URL.Query().Get("timeout"))
		if err != nil {
			timeout = MaxStartupWait
		}
		f.waitForStartup(request.Context(), timeout)
	}
	return f.running.Load()
}
