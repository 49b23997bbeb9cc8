package objectstore

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestStatus404OfAProxyIsNoMissingObject(t *testing.T) {
	for _, test := range []struct {
		body, requestID string
		expected        error
	}{
		{"", "", ErrUnavailable},
		{"404 page not found", "", ErrUnavailable},
		{"<html><body>Not Found</body></html>", "", ErrUnavailable},
		{"<Error><Code>NoSuchKey</Code></Error>", "", fs.ErrNotExist},
		{"", "4442587FB7D0A2F9", fs.ErrNotExist},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X-Amz-Request-Id", test.requestID)
			http.Error(w, test.body, http.StatusNotFound)
		}))
		t.Cleanup(server.Close)
		store, err := openBucket(Location{Endpoint: server.URL, Bucket: "backups", Region: "test"})
		testkit.RequireNoError(t, err)
		if _, err := store.ReadObject(t.Context(), "name"); !errors.Is(err, test.expected) {
			t.Errorf("status 404 with body %q and request ID %q gives %v, expected %v", test.body, test.requestID, err, test.expected)
		}
	}
}
