// Package console serves the web console: the files in static, which browsers run as they are,
// and the relay through which the page sends a request to another node.
package console

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy admits only this origin's files, and makes the browser refuse every API that parses a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Register adds the page at / and its files under /console/ to mux. The caller authorizes the requests.
func Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, "index.html")
	})
	mux.HandleFunc("GET /console/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	// After an upgrade, a cached module would not match the others.
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, "static/"+name)
}
