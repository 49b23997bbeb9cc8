package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueWrongWallClockHidesTheResultOfARequestID(t *testing.T) {
	const body = `{"key": "a", "value": "1", "request_id": "r", "expires_at": "2100-01-01T00:00:00Z"}`
	api := startAPI(t)
	api.callEndpoint("/v1/put", body, http.StatusOK)
	h := &handler{gateway: gateway.New(api.cluster.GetNode(3).GetGateway())}
	h.gateway.Planner = offsetPlanner{h.gateway.Planner}
	violation := h.servePut(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	if violation != nil && !errors.Is(violation, router.ErrUnavailable) {
		t.Fatalf("the repeat fails with %v, expected unavailable, which is not final", violation)
	}
	testkit.RequireKnownIssue(t, violation)
}
