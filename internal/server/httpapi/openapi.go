package httpapi

import (
	_ "embed"
	"net/http"
	"sync"

	"go.yaml.in/yaml/v3"
)

// openAPISource describes the data endpoints. TestOpenAPIMatchesTheHandlers compares it with them.
//
//go:embed openapi.yaml
var openAPISource []byte

var encodeOpenAPI = sync.OnceValues(func() ([]byte, error) {
	var document map[string]any
	err := yaml.Unmarshal(openAPISource, &document)
	// The YAML anchors are resolved, and their definitions are no part of the API.
	delete(document, "x-anchors")
	return encodeJSON(document), err
})

func (h *handler) serveOpenAPI(w http.ResponseWriter, r *http.Request) error {
	if q := parseQuery(r, nil); q.err != nil {
		return q.err
	}
	document, err := encodeOpenAPI()
	if err == nil {
		h.sendBody(w, r, document)
	}
	return err
}
