package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
)

func TestEscapesAreAdmittedBeforeTheyAreAllocated(t *testing.T) {
	const poolBytes = 96 << 20
	result := router.ReadResult{Items: slices.Repeat([]router.Item{{Key: []byte("k"), Value: make([]byte, 1<<20)}}, 20)}
	writer := &admittedWriter{ResponseWriter: httptest.NewRecorder(), conn: &clientConn{memory: budget.NewPool(poolBytes).NewShare().NewReservation()}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := (&handler{gateway: gateway.New(&router.Client{})}).writeReadResult(writer, httptest.NewRequest(http.MethodGet, "/v1/get", nil), &result, EncodingText, false)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, budget.ErrExhausted) || allocatedBytes > poolBytes {
		t.Errorf("error is %v after %d allocated bytes, expected overloaded within %d", err, allocatedBytes, poolBytes)
	}
}

func TestHistoryCollectedHasTheOldestTimestamp(t *testing.T) {
	response := httptest.NewRecorder()
	WriteError(response, &meta.Error{Code: meta.CodeHistoryCollected, Timestamp: 7})
	if body := response.Body.String(); !strings.Contains(body, `"oldest_timestamp":"7"`) {
		t.Errorf("the body is %s, expected oldest_timestamp", body)
	}
}
