package security

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestTruncatedTokensFileWidensNoAccess(t *testing.T) {
	directory := t.TempDir()
	_, err := CreateToken(directory, "billing", RoleWriter, Limits{Prefixes: [][]byte{[]byte("billing/")}, Rate: 100})
	testkit.RequireNoError(t, err)
	content, err := os.ReadFile(filepath.Join(directory, tokensFileName))
	testkit.RequireNoError(t, err)
	for size := range len(content) + 1 {
		if records, _ := parseTokenRecords(string(content[:size])); (len(records) > 0) != (size == len(content)) {
			t.Errorf("the first %d of %d bytes have %d tokens", size, len(content), len(records))
		}
	}
}

func TestIdentityHasOneRateLimiter(t *testing.T) {
	authority := newTestAuthority(t)
	token, err := CreateToken(authority.options.Directory, "billing", RoleWriter, Limits{Rate: 100})
	testkit.RequireNoError(t, err)
	guard := authority.newGuard(t)
	direct, requestErr := guard.authorizeCaller(Origin{}, token, RoleReader, "get")
	if requestErr != nil {
		t.Fatal(requestErr)
	}

	_, err = CreateToken(authority.options.Directory, "other", RoleReader, Limits{})
	testkit.RequireNoError(t, err)
	expireCredentials(guard)
	if reloaded, _ := guard.authorizeCaller(Origin{}, token, RoleReader, "get"); reloaded.identity.limiter != direct.identity.limiter {
		t.Error("a reload has replaced the rate limiter")
	}

	request := httptest.NewRequest(http.MethodGet, "/get", nil)
	request.TLS, err = performHandshake(t, guard.NewServerTLSConfig(), guard.NewPeerTLSConfig())
	testkit.RequireNoError(t, err)
	direct.AddRelayHeader(request.Header)
	if relayed, _ := guard.AuthorizeRequest(request, RoleReader); relayed.identity.limiter != direct.identity.limiter {
		t.Error("a relayed request has a rate limiter of its own")
	}
}

func TestEveryDenialIsShortAndCountedOnce(t *testing.T) {
	guard := newTestAuthority(t).newGuard(t)
	policy := Policy{"/get": RoleReader, "/console/": RoleReader}
	handler, longText := guard.WrapHandler(policy, okHandler), strings.Repeat("x", 100_000)
	countDenials := func() (totalCount int) {
		guard.VisitDenialCounts(func(_ string, _ meta.Code, count int64) { totalCount += int(count) })
		return totalCount
	}
	for _, test := range []struct{ target, headerName string }{
		{"/" + longText, "Accept"}, {"//get?" + longText, "Accept"}, {"http://localhost?" + longText, "Accept"}, {"/console?" + longText, "Accept"}, {"/get", "Origin"}, {"/get", "Sec-Fetch-Site"},
	} {
		request, response, earlierCount := httptest.NewRequest(http.MethodGet, test.target, nil), httptest.NewRecorder(), countDenials()
		request.Header.Set(test.headerName, longText)
		handler.ServeHTTP(response, request)
		if size := response.Body.Len() + len(response.Header().Get("Location")); size > 1000 || countDenials() != earlierCount+1 {
			t.Errorf("%.20s with %s: status %d with %d bytes, counted %d times", test.target, test.headerName, response.Code, size, countDenials()-earlierCount)
		}
	}
	earlierCount := countDenials()
	if _, requestErr := guard.AuthorizeCall(Origin{}, "", policy, "/unlisted"); requestErr == nil || countDenials() != earlierCount+1 {
		t.Errorf("an unlisted method has error %v, counted %d times", requestErr, countDenials()-earlierCount)
	}
}
