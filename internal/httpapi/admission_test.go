package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testkit"
)

func TestWaitingRequestsLeaveMemoryForFollowerReads(t *testing.T) {
	for _, test := range []struct{ method, target string }{
		{http.MethodGet, "/v1/get?timeout=1m&key=a"},
		{http.MethodGet, "/v1/scan?timeout=1m&staleness=3s&route=leaseholder"},
		{http.MethodPost, "/v1/delete?timeout=1m"},
	} {
		t.Run(test.target, func(t *testing.T) {
			api := startAPI(t)
			api.callEndpoint("/v1/get?key=a", "", http.StatusOK)
			api.requestMemory.SetSoftLimit(16 * requestOverheadBytes)
			api.cluster.GetNode(1).SetPaused(true)

			ctx, cancel := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			defer requests.Wait()
			defer cancel()
			const requestCount = 32
			var refusalCount atomic.Int32
			for range requestCount {
				requests.Go(func() {
					recorder := httptest.NewRecorder()
					api.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, test.method, test.target, strings.NewReader(`{"key": "a"}`)))
					if recorder.Code == http.StatusTooManyRequests {
						refusalCount.Add(1)
					}
				})
			}
			testkit.WaitUntil(t, time.Minute, "each request waits or is refused", func() bool {
				return int(refusalCount.Load())+api.requestMemory.GetUsedBytes()/requestOverheadBytes == requestCount
			})
			api.callEndpoint("/v1/get?key=a&staleness=3s", "", http.StatusOK)
			api.callEndpoint("/v1/scan?max_staleness=1m", "", http.StatusOK)
		})
	}
}
