package httpapi

import (
	"net/http"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/budget"
	"github.com/tidemark-db/tidemark/internal/meta"
)

const (
	// requestOverheadBytes is what every request is charged: its goroutine, its buffers and a small response.
	requestOverheadBytes = 32 << 10
	// stallTimeout disconnects a client that holds a large body or response without transferring it.
	stallTimeout = 30 * time.Second
)

type handler struct {
	gateway *client.Client
	// Responses have a budget of their own, so that waiting requests cannot keep all of them from finishing.
	requestMemory, responseMemory *budget.Budget
	// leaseholderMemory is a share of requestMemory. Requests that wait for an unreachable leaseholder must leave room for follower reads.
	leaseholderMemory *budget.Budget
	// encodingGate leaves processor time for the rest of the node while large responses wait to be encoded.
	encodingGate budget.Gate
}

// Register adds /v1/get, /v1/scan, /v1/put and /v1/delete to mux. The caller authorizes the requests.
// The budgets bound the bodies and the large responses of requests in progress.
func Register(mux *http.ServeMux, gateway *client.Client, requestMemory, responseMemory *budget.Budget) {
	h := &handler{
		gateway: gateway, requestMemory: requestMemory, responseMemory: responseMemory,
		leaseholderMemory: requestMemory.NewMajorShare(), encodingGate: budget.NewGate(),
	}
	mux.Handle("GET /v1/get", h.admitRequests(h.serveGet))
	mux.Handle("GET /v1/scan", h.admitRequests(h.serveScan))
	mux.Handle("POST /v1/put", h.admitRequests(h.servePut))
	mux.Handle("POST /v1/delete", h.admitRequests(h.serveDelete))
}

// admitRequests charges a request to the budget while serve runs, and sends the error that serve returns.
func (h *handler) admitRequests(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		bodyBytes := int(min(r.ContentLength, maxBodyBytes))
		if bodyBytes < 0 {
			bodyBytes = maxBodyBytes
		}
		// A body or query is held as text, as decoded strings and as bytes.
		size := requestOverheadBytes + 3*(bodyBytes+len(r.URL.RawQuery))
		memory := h.leaseholderMemory
		if isFollowerRead(r) {
			memory = h.requestMemory
		}
		err := reserveMemory(memory, size)
		if err == nil {
			defer memory.Release(size)
			err = serve(w, r)
		}
		if err != nil {
			WriteError(w, err)
		}
	}
}

func reserveMemory(memory *budget.Budget, byteCount int) error {
	if memory.Reserve(byteCount) {
		return nil
	}
	return meta.NewError(meta.CodeOverloaded, "HTTP requests in progress hold %d bytes", memory.GetUsedBytes())
}
