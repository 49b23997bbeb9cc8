package server

import (
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The store's thread logs a stalled sync, and the test's logger then blocks it.
func TestNodeWhoseStoreIsBehindSaysSo(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	var messages sync.Map
	unblocked := make(chan struct{})
	unblockStore := sync.OnceFunc(func() { close(unblocked) })
	defer unblockStore()
	interceptMessage := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.MessageKey {
			messages.Store(attribute.Value.String(), nil)
		}
		if strings.HasPrefix(attribute.Value.String(), "a sync of the Raft log is stalled") {
			<-unblocked
		}
		return attribute
	}
	waitForMessage := func(message string) {
		testkit.WaitUntil(t, testTimeout, "the log has "+message, func() bool {
			_, isLogged := messages.Load(message)
			return isLogged
		})
	}
	n := startNodes(t, 1, func(config *Config) {
		config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: interceptMessage}))
	})[0]
	requireValue(n.getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{ExpectedNodeCount: 1}))
	waitUntilReady(n)

	const reason = "is overloaded or stalled"
	n.expectHTTP("/v1/faults", `{"disk_stall": true}`, http.StatusOK, "")
	n.waitForHTTP("/readyz", "", reason)
	n.expectHTTP("/v1/status/node", "", http.StatusOK, reason)
	n.expectHTTP("/metrics", "", http.StatusOK, "tidemark_ready 0")
	waitForMessage("this node is not ready")

	unblockStore()
	n.expectHTTP("/v1/faults", `{}`, http.StatusOK, "")
	waitUntilReady(n)
	waitForMessage("this node is ready again")
}
