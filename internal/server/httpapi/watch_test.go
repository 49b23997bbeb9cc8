package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
)

func TestHeadEndsAWatchAtItsFirstBatch(t *testing.T) {
	api, recorder := startAPI(t), httptest.NewRecorder()
	ctx := gateway.WithAuthorizer(t.Context(), func() (security.Caller, *meta.Error) { return security.Caller{}, nil })
	api.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodHead, WatchPath, nil))
	if contentType := recorder.Header().Get("Content-Type"); recorder.Code != http.StatusOK || contentType != "application/x-ndjson" {
		t.Errorf("got status %d and the content type %q, expected those of a watch", recorder.Code, contentType)
	}
}

func TestDeletedIntervalWithBinaryBoundsIsText(t *testing.T) {
	for bounds, expected := range map[[2]string]string{
		{"tmp/", "tmp/\xff"}: `{"start":"tmp/","end":"tmp0","is_deleted":true,"timestamp":"1"}` + "\n",
		{"tmp/", "\xff"}:     `{"start":"tmp/","end":"","is_deleted":true,"timestamp":"1"}` + "\n",
		{"", "\xff"}:         `{"start":"","end":"","is_deleted":true,"timestamp":"1"}` + "\n",
		{"\xfe", "\xff"}:     "",
		{"\xff", ""}:         "",
	} {
		change := router.Change{Kind: router.ChangeDeleteRange, Key: []byte(bounds[0]), End: []byte(bounds[1]), Timestamp: 1}
		if lines, err := AppendWatchLines(nil, &router.WatchBatch{Changes: []router.Change{change}}, EncodingText); string(lines) != expected || err != nil {
			t.Errorf("the deletion of %q gives %q and the error %v, expected %q", bounds, lines, err, expected)
		}
	}
}
