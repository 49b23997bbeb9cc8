package security

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// originPattern matches an origin as a browser sends it.
var originPattern = regexp.MustCompile(`^https?://([a-z0-9_-]+(\.[a-z0-9_-]+)*|\[[0-9a-f:]+\])(:[1-9][0-9]{0,4})?$`)

// CheckAllowedOrigins validates the value of --http-allowed-origins.
func CheckAllowedOrigins(origins []string, certsDirectory string) error {
	for _, origin := range origins {
		// A browser omits the default port, so such an origin would never match.
		hasDefaultPort := strings.HasPrefix(origin, "https:") && strings.HasSuffix(origin, ":443") || strings.HasPrefix(origin, "http:") && strings.HasSuffix(origin, ":80")
		if !originPattern.MatchString(origin) || hasDefaultPort {
			return fmt.Errorf("--http-allowed-origins has %q, expected an exact origin such as https://ops.example.com: in lower case, and without a path, a wildcard or a default port", origin)
		}
	}
	if len(origins) > 0 && certsDirectory == "" {
		return errors.New("--http-allowed-origins needs --certs-dir, because a page must present a token")
	}
	return nil
}

// crossOriginPolicy says which pages of other origins may request which paths.
type crossOriginPolicy struct{ origins, paths []string }

// findOrigin returns the element of origins that has sent request, if it is another than the node's and may request that path.
func (p *crossOriginPolicy) findOrigin(request *http.Request) (origin string, isAllowed bool) {
	if len(p.origins) == 0 {
		return "", false
	}
	index := slices.Index(p.origins, request.Header.Get("Origin"))
	if index < 0 || !slices.Contains(p.paths, request.URL.Path) || isSameOrigin(p.origins[index], request) {
		return "", false
	}
	return p.origins[index], true
}

func isSameOrigin(origin string, request *http.Request) bool {
	parsed, err := url.Parse(origin)
	return err == nil && strings.EqualFold(parsed.Host, request.Host)
}

// serveCrossOrigin answers a preflight, or passes a request with a bearer token to next.
// A browser adds a client certificate or a remembered password by itself, so those would give the page its user's role.
func (g *Guard) serveCrossOrigin(writer http.ResponseWriter, request *http.Request, origin string, next http.Handler) {
	header := writer.Header()
	header.Set("Access-Control-Allow-Origin", origin)
	header.Add("Vary", "Origin")
	if request.Method == http.MethodOptions {
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		header.Set("Access-Control-Max-Age", "600")
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	header.Set("Access-Control-Expose-Headers", "Retry-After")
	// This replaces the challenge that makes a browser prompt for a password.
	header.Set("WWW-Authenticate", "Bearer")
	if parseBearerToken(request.Header.Get("Authorization")) == "" {
		g.denyRequest(writer, request, meta.NewError(meta.CodeUnauthenticated, `a request from the origin %s needs the header "Authorization: Bearer TOKEN"`, origin))
		return
	}
	next.ServeHTTP(writer, request)
}
