package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
)

func TestLongTicketHeaderIsRefused(t *testing.T) {
	for commaCount, isRefused := range map[int]bool{4096: false, 4097: true} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/ranges", nil)
		request.Header.Set(commandticket.Header, strings.Repeat(",", commaCount))
		if _, err := newTicketContext(request); errors.Is(err, &meta.Error{Code: meta.CodeInvalidArgument}) != isRefused {
			t.Errorf("a header of %d bytes has the error %v, expected a refusal: %t", commaCount, err, isRefused)
		}
	}
}
