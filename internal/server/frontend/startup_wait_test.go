package frontend

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A node that has not opened its store has no transport, so it cannot relay a request that nginx has sent to its open port.
func TestKnownIssueRequestFailsWhileARestartingNodeOpensItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		f := &Frontend{
			restartEnded:       make(chan struct{}),
			newNotRunningError: discovery.NewService(discovery.Config{ClusterID: "cluster", Logger: logger}).NewNotRunningError,
		}
		f.names = f.newNameMonitor(nil, nil, logger)
		response, startedAt := httptest.NewRecorder(), time.Now()
		f.serveAPI(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/get?key=a&timeout=1m", nil))
		var violation error
		if elapsed := time.Since(startedAt); response.Code == http.StatusServiceUnavailable && elapsed < time.Minute {
			violation = fmt.Errorf("a get with a timeout of 1m returned %s after %v", response.Body, elapsed)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}
