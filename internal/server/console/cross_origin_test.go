package console_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func startPageServer(t *testing.T) (origin string) {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "<p>dashboard</p>") }))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyAllowedOriginsCallTheDataAPI(t *testing.T) {
	t.Parallel()
	clustertest.FindProgram(t, "chromium")
	allowedOrigin, otherOrigin := startPageServer(t), startPageServer(t)
	cluster := startCluster(t, localcluster.Config{HasTLS: true, NodeArguments: []string{"--http-allowed-origins", allowedOrigin}})
	page, address := cluster.startTrustingBrowser(), cluster.FindProcess(1).GetNode().HTTPAddress
	token := cluster.createToken(security.RoleAdmin)
	// The browser now remembers an administrator's password for the node.
	page.openPage("https://user:" + token + "@" + address)
	page.waitForText("#summary", "3 of 3")

	bearer := `headers: {Authorization: "Bearer ` + token + `", "Content-Type": "application/json"}`
	const blocked, forbiddenPut = "^blocked$", `method: "POST", body: '{"key": "forbidden", "value": "1"}'`
	for _, test := range []struct{ origin, path, options, expected string }{
		{allowedOrigin, "/v1/put", bearer + `, method: "POST", body: '{"key": "page", "value": "written"}'`, `^200 .*timestamp`},
		{allowedOrigin, "/v1/get?key=page", bearer, `^200 .*written`},
		{allowedOrigin, "/v1/get?key=page&staleness=x", bearer, `^400 .*invalid_argument`},
		{allowedOrigin, "/v1/get?key=page", "", `^401 .*Bearer`},
		{allowedOrigin, "/v1/get?key=page", `headers: {Authorization: "Bearer wrong"}`, `^401 .*unknown`},
		{allowedOrigin, "/v1/get?key=page", `credentials: "include"`, blocked},
		{allowedOrigin, "/v1/put", `credentials: "include", mode: "no-cors", ` + forbiddenPut, "^0 $"},
		{allowedOrigin, "/v1/admin/holds", bearer, blocked},
		{allowedOrigin, "/v1/get/%2e%2e/admin/holds", bearer, blocked},
		{allowedOrigin, "/v1/status", bearer, blocked},
		{otherOrigin, "/v1/get?key=page", bearer, blocked},
		{otherOrigin, "/v1/put", bearer + ", " + forbiddenPut, blocked},
		{otherOrigin, "/v1/put", `credentials: "include", mode: "no-cors", ` + forbiddenPut, "^0 $"},
		{allowedOrigin, "/v1/get?key=forbidden", bearer, `^200 .*"items":\[\]`},
	} {
		page.openPage(test.origin)
		page.waitForText("p", "dashboard")
		reply := page.evaluateScript(`fetch(%q, {%s}).then(async (r) => r.status + " " + await r.text(), () => "blocked")`, "https://"+address+test.path, test.options)
		if !regexp.MustCompile(test.expected).MatchString(reply) {
			t.Errorf("%+v returned %q", test, reply)
		}
	}
}
