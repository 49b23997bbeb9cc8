package security

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"path"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// WrapHandler returns a handler that refuses requests made by web pages of other origins than Config.AllowedOrigins, enforces policy,
// and passes the remaining requests to next. Clients send a token as "Authorization: Bearer TOKEN" or,
// so that a browser can prompt for it, as the password of basic authentication.
func (g *Guard) WrapHandler(policy Policy, next http.Handler) http.Handler {
	authorized := g.requireRole(RoleAnonymous, next)
	if g.credentials != nil {
		// A ServeMux resolves the policy, so the policy and next agree on what a path means.
		mux := http.NewServeMux()
		for pattern, required := range policy {
			mux.Handle(pattern, g.requireRole(required, next))
			// The ServeMux would redirect any caller from the root of a subtree, and repeat its whole query.
			root, isSubtree := strings.CutSuffix(pattern, "/")
			if _, isListed := policy[root]; isSubtree && !isListed && root != "" {
				mux.Handle(root, g.requireRole(required, next))
			}
		}
		mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
			g.denyRequest(writer, request, newUnlistedError(fmt.Sprintf("%.16s %.64s", request.Method, request.URL.Path)))
		})
		authorized = mux
	}
	noSniffing, noFraming := []string{"nosniff"}, []string{"DENY"}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header["X-Content-Type-Options"], header["X-Frame-Options"] = noSniffing, noFraming
		// A ServeMux would redirect, with the whole query in a header that a proxy may take for a failure of the node.
		if cleaned := cleanPath(request.URL.Path); cleaned != request.URL.Path {
			request.URL.Path, request.URL.RawPath = cleaned, ""
		}
		if origin, isAllowed := g.crossOrigin.findOrigin(request); isAllowed {
			g.serveCrossOrigin(writer, request, origin, authorized)
		} else if requestErr := g.checkOrigin(request); requestErr != nil {
			g.denyRequest(writer, request, requestErr)
		} else {
			authorized.ServeHTTP(writer, request)
		}
	})
}

// cleanPath is path.Clean, but keeps the slash that ends a subtree.
func cleanPath(text string) string {
	cleaned := path.Clean(cmp.Or(text, "/"))
	if cleaned != "/" && strings.HasSuffix(text, "/") {
		return cleaned + "/"
	}
	return cleaned
}

// denyRequest refuses a request that no role may send.
func (g *Guard) denyRequest(writer http.ResponseWriter, request *http.Request, requestErr *meta.Error) {
	caller, _ := g.identifyCaller(Origin{request.TLS, (*requestAddress)(request)}, findToken(request))
	writeRequestError(writer, caller.recordDenial(requestErr, "operation", request.URL.Path))
}

func findToken(request *http.Request) (token string) {
	if headers := request.Header["Authorization"]; len(headers) > 0 {
		if token = parseBearerToken(headers[0]); token == "" {
			_, token, _ = request.BasicAuth()
		}
	}
	return token
}

func (g *Guard) requireRole(required Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, requestErr := g.AuthorizeRequest(request, required)
		if requestErr != nil {
			writeRequestError(writer, requestErr)
			return
		}
		if caller.NeedsInspection() {
			request = request.WithContext(caller.AttachTo(request.Context()))
		}
		next.ServeHTTP(writer, request)
	})
}

// AuthorizeRequest returns the caller of an HTTP request, and fails unless its role is at least required.
func (g *Guard) AuthorizeRequest(request *http.Request, required Role) (Caller, *meta.Error) {
	caller, requestErr := g.authorizeCaller(Origin{request.TLS, (*requestAddress)(request)}, findToken(request), required, request.URL.Path)
	if caller.Role != RoleNode || g.credentials == nil {
		return caller, requestErr
	}
	if fields := request.Header[relayedIdentityHeader]; len(fields) > 0 {
		caller.identity = g.identities.findIdentity(fields[0], fields[1:])
		caller.Name, caller.Role = caller.identity.name, caller.identity.role
	}
	return caller, caller.CheckRole(required, request.URL.Path)
}

// relayedIdentityHeader has the arguments of parseIdentity. It counts only in a request from a node.
const relayedIdentityHeader = "Tidemark-Relayed-Identity"

// AddRelayHeader makes the caller's limits apply to a request that this node sends on its behalf.
func (c *Caller) AddRelayHeader(header http.Header) {
	if c.HasLimits() {
		header[relayedIdentityHeader] = append([]string{c.Name}, c.identity.encodeFields()...)
	}
}

// requestAddress is a fmt.Stringer that needs no allocation.
type requestAddress http.Request

func (a *requestAddress) String() string { return a.RemoteAddr }

// checkOrigin refuses what a browser sends on behalf of another site. Unlike http.CrossOriginProtection,
// it covers GET too, because reads have side effects (profiles, load) and observable timing.
func (g *Guard) checkOrigin(request *http.Request) *meta.Error {
	if g.credentials == nil && !g.isOwnHost(stripPort(request.Host)) && isLoopbackAddress(request.RemoteAddr) {
		return meta.NewError(meta.CodePermissionDenied,
			"the Host header %.64q does not name this node; use localhost, an IP address or the --advertise host", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" && !isSameOrigin(origin, request) {
		return meta.NewError(meta.CodePermissionDenied, "requests from the origin %.64q are not allowed; --http-allowed-origins admits origins to the data API", origin)
	}
	site := request.Header.Get("Sec-Fetch-Site")
	isConsoleLink := request.Method == http.MethodGet && request.URL.Path == "/" && request.Header.Get("Sec-Fetch-Dest") == "document"
	if site != "" && site != "same-origin" && site != "none" && !isConsoleLink {
		return meta.NewError(meta.CodePermissionDenied, "requests with Sec-Fetch-Site %.64q are not allowed", site)
	}
	return nil
}

// isOwnHost defeats DNS rebinding, which needs a host name that a third party controls.
// With TLS, the node's certificate does that.
func (g *Guard) isOwnHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || strings.EqualFold(host, "localhost") || strings.EqualFold(host, g.advertisedHost)
}

func writeRequestError(writer http.ResponseWriter, requestErr *meta.Error) {
	statusCode := http.StatusForbidden
	if requestErr.Code == meta.CodeUnauthenticated {
		statusCode = http.StatusUnauthorized
		if writer.Header().Get("WWW-Authenticate") == "" {
			writer.Header().Set("WWW-Authenticate", `Basic realm="Tidemark: enter a token as the password"`)
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	// An error means that the caller has disconnected.
	_ = json.NewEncoder(writer).Encode(map[string]map[string]string{
		"error": {"code": string(requestErr.Code), "message": requestErr.Message},
	})
}
