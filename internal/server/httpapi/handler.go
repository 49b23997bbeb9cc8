package httpapi

import (
	"net/http"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

type handler struct {
	gateway *router.Client
	// encodingGate leaves processor time for the rest of the node while large responses wait to be encoded.
	encodingGate *budget.Gate
}

// Register adds /v1/get, /v1/scan, /v1/put and /v1/delete to mux. The caller authorizes the requests,
// and bounds their memory with EnableAdmission.
func Register(mux *http.ServeMux, gateway *router.Client) {
	h := &handler{gateway: gateway, encodingGate: budget.NewGate()}
	mux.Handle("GET /v1/get", serveData(h.serveGet))
	mux.Handle("GET /v1/scan", serveData(h.serveScan))
	mux.Handle("POST /v1/put", serveData(h.servePut))
	mux.Handle("POST /v1/delete", serveData(h.serveDelete))
}
