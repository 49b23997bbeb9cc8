package httpapi

import (
	"net/http"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
)

type handler struct {
	gateway  *gateway.Gateway
	callHold HoldFunc
}

// operations lists the data endpoints, each with the role that its path needs.
var operations = []struct {
	method, path string
	role         security.Role
	serve        func(h *handler, w http.ResponseWriter, r *http.Request) error
}{
	{http.MethodGet, "/v1/get", security.RoleReader, (*handler).serveGet},
	{http.MethodGet, "/v1/scan", security.RoleReader, (*handler).serveScan},
	{http.MethodGet, "/v1/count", security.RoleReader, (*handler).serveCount},
	{http.MethodGet, "/v1/aggregate", security.RoleReader, (*handler).serveAggregate},
	{http.MethodGet, WatchPath, security.RoleReader, (*handler).serveWatch},
	{http.MethodPost, "/v1/put", security.RoleWriter, (*handler).servePut},
	{http.MethodPost, "/v1/delete", security.RoleWriter, (*handler).serveDelete},
	{http.MethodPost, batchPath, security.RoleWriter, (*handler).serveBatch},
	{http.MethodPost, commitPath, security.RoleWriter, (*handler).serveCommit},
	{http.MethodPost, "/v1/increment", security.RoleWriter, (*handler).serveIncrement},
	{http.MethodPost, "/v1/delete-range", security.RoleWriter, (*handler).serveDeleteRange},
	{http.MethodPost, "/v1/create-hold", security.RoleReader, (*handler).serveCreateHold},
	{http.MethodPost, "/v1/renew-hold", security.RoleReader, (*handler).serveRenewHold},
	{http.MethodPost, "/v1/release-hold", security.RoleReader, (*handler).serveReleaseHold},
	{http.MethodGet, "/v1/openapi.json", security.RoleReader, (*handler).serveOpenAPI},
}

// AddRoles adds the roles of the data endpoints to policy, and returns it.
func AddRoles(policy security.Policy) security.Policy {
	for _, operation := range operations {
		policy[operation.path] = operation.role
	}
	return policy
}

// ListPaths returns the paths of the data endpoints.
func ListPaths() (paths []string) {
	for _, operation := range operations {
		paths = append(paths, operation.path)
	}
	return paths
}

// Register adds the data endpoints to mux. The caller authorizes the requests with AddRoles,
// and bounds their memory with EnableAdmission.
func Register(mux *http.ServeMux, client *router.Client, callHold HoldFunc) {
	h := &handler{gateway: gateway.New(client), callHold: callHold}
	for _, operation := range operations {
		serve := func(w http.ResponseWriter, r *http.Request) error { return operation.serve(h, w, r) }
		mux.Handle(operation.method+" "+operation.path, serveData(serve))
	}
}
