package frontend

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
)

// maxLoggedRequestBytes bounds the arguments of an administrative action in the log.
const maxLoggedRequestBytes = 1 << 10

// auditRequests logs the HTTP requests that can change the cluster, other than those for data.
func (f *Frontend) auditRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/admin/") && !strings.HasSuffix(request.URL.Path, "/faults") {
			next.ServeHTTP(writer, request)
			return
		}
		caller, requestErr := f.guard.AuthorizeRequest(request, security.RoleAdmin)
		if requestErr != nil {
			httpapi.WriteError(writer, requestErr)
			return
		}
		exchange := &auditedExchange{ResponseWriter: writer, ReadCloser: request.Body, statusCode: http.StatusOK}
		request = request.WithContext(request.Context())
		request.Body = exchange
		next.ServeHTTP(exchange, request)
		caller.RecordAction(fmt.Sprintf("%.16s %.100s", request.Method, request.URL.Path), "request", exchange.body.String(), "outcome", exchange.statusCode)
	})
}

// auditedExchange records the start of a request's body, and the status of its response.
type auditedExchange struct {
	http.ResponseWriter
	io.ReadCloser
	body       bytes.Buffer
	statusCode int
}

func (e *auditedExchange) Read(buffer []byte) (int, error) {
	size, err := e.ReadCloser.Read(buffer)
	e.body.Write(buffer[:min(size, maxLoggedRequestBytes-e.body.Len())])
	return size, err
}

func (e *auditedExchange) WriteHeader(statusCode int) {
	e.statusCode = statusCode
	e.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap serves http.ResponseController.
func (e *auditedExchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }
