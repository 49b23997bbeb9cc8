package security

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var okHandler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

func (a testAuthority) newGuard(t *testing.T) *Guard {
	t.Helper()
	guard, err := NewGuard(Config{CertsDirectory: a.options.Directory})
	testkit.RequireNoError(t, err)
	return guard
}

func (a testAuthority) loadClient(t *testing.T, name string) *tls.Config {
	t.Helper()
	config, err := LoadClientTLS(a.options.Directory, name)
	testkit.RequireNoError(t, err)
	config.ServerName = "localhost"
	return config
}

// expireCredentials has the effect of waiting for reloadInterval.
func expireCredentials(guard *Guard) {
	expired := *guard.credentials.current.Load()
	expired.reloadAt = time.Time{}
	guard.credentials.current.Store(&expired)
}

func listenOnLoopback(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// performHandshake returns the server's view of a connection, or the error of either side.
func performHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (*tls.ConnectionState, error) {
	t.Helper()
	listener := listenOnLoopback(t)
	clientConn, err := net.Dial("tcp", listener.Addr().String())
	testkit.RequireNoError(t, err)
	defer clientConn.Close()
	serverConn, err := listener.Accept()
	testkit.RequireNoError(t, err)
	defer serverConn.Close()
	server, serverErr := tls.Server(serverConn, serverConfig), make(chan error, 1)
	go func() { serverErr <- server.Handshake() }()
	if err := tls.Client(clientConn, clientConfig).Handshake(); err != nil {
		return nil, err
	}
	if err := <-serverErr; err != nil {
		return nil, err
	}
	return new(server.ConnectionState()), nil
}

func TestNewGuardRefusesUnsafeSettings(t *testing.T) {
	for _, address := range []string{"0.0.0.0:7400", ":7400", "[::]:7400", "192.0.2.1:7400", "localhost.example.com:7400"} {
		_, err := NewGuard(Config{ListenAddresses: []string{"127.0.0.1:1", address}})
		requireErrorWith(t, err, "--insecure")
		_, err = NewGuard(Config{ListenAddresses: []string{address}, IsInsecure: true})
		testkit.RequireNoError(t, err)
	}
	authority := newTestAuthority(t)
	config := Config{CertsDirectory: authority.options.Directory}
	testkit.RequireNoError(t, os.Chmod(authority.getPath("node.key"), 0o644))
	_, err := NewGuard(config)
	requireErrorWith(t, err, "chmod 600")

	testkit.RequireNoError(t, os.Rename(authority.getPath("client.admin.key"), authority.getPath("node.key")))
	testkit.RequireNoError(t, os.Rename(authority.getPath("client.admin.crt"), authority.getPath("node.crt")))
	_, err = NewGuard(config)
	requireErrorWith(t, err, "expected node")
}

func TestOnlyNodesOfTheClusterArePeers(t *testing.T) {
	authority := newTestAuthority(t)
	guard := authority.newGuard(t)
	state, err := performHandshake(t, guard.NewServerTLSConfig(), guard.NewPeerTLSConfig())
	if err != nil || guard.AuthorizePeer(Origin{TLS: state}) != nil {
		t.Fatalf("a node was refused: %v", err)
	}
	// Neither the name "node" nor the unit "node" on a client certificate grants the role.
	testkit.RequireNoError(t, authority.IssueClient("node", RoleAdmin, authority.options))
	testkit.RequireNoError(t, authority.issueLeaf("client.unit", newLeafTemplate("unit", RoleNode.String()), authority.options))
	for _, name := range []string{"", "reader", "admin", "node", "unit"} {
		state, err := performHandshake(t, guard.NewServerTLSConfig(), authority.loadClient(t, name))
		if testkit.RequireNoError(t, err); guard.AuthorizePeer(Origin{TLS: state}) == nil {
			t.Errorf("client %q was accepted as a peer", name)
		}
	}
	if guard.AuthorizePeer(Origin{}) == nil {
		t.Error("a connection without TLS was accepted as a peer")
	}

	clientPair, err := loadKeyPair(authority.getPath("client.admin.crt"), authority.getPath("client.admin.key"))
	testkit.RequireNoError(t, err)
	_, err = performHandshake(t, &tls.Config{Certificates: []tls.Certificate{clientPair}}, guard.NewPeerTLSConfig())
	requireErrorWith(t, err, "expected node")

	foreignGuard := newTestAuthority(t).newGuard(t)
	_, err = performHandshake(t, foreignGuard.NewServerTLSConfig(), guard.NewPeerTLSConfig())
	requireErrorWith(t, err, "unknown authority")
	foreignClient := foreignGuard.NewPeerTLSConfig()
	foreignClient.VerifyConnection = nil
	_, err = performHandshake(t, guard.NewServerTLSConfig(), foreignClient)
	requireErrorWith(t, err, "unknown authority")
}

func TestReloadReplacesTheAuthority(t *testing.T) {
	previous, next := newTestAuthority(t), newTestAuthority(t)
	guard := previous.newGuard(t)
	serverConfig, peerConfig, previousClient := guard.NewServerTLSConfig(), guard.NewPeerTLSConfig(), previous.loadClient(t, "reader")
	for _, name := range []string{"ca.crt", "node.crt", "node.key"} {
		previous.writeFile(t, name, next.readFile(t, name))
	}
	expireCredentials(guard)
	for _, clientConfig := range []*tls.Config{next.loadClient(t, "reader"), peerConfig} {
		_, err := performHandshake(t, serverConfig, clientConfig)
		testkit.RequireNoError(t, err)
	}
	previousClient.RootCAs = next.loadClient(t, "").RootCAs
	_, err := performHandshake(t, serverConfig, previousClient)
	requireErrorWith(t, err, "unknown authority")
}

func TestBrokenCertificateDoesNotDelayRevocation(t *testing.T) {
	authority := newTestAuthority(t)
	token, err := CreateToken(authority.options.Directory, "importer", RoleWriter, Limits{})
	testkit.RequireNoError(t, err)
	var log bytes.Buffer
	guard, err := NewGuard(Config{CertsDirectory: authority.options.Directory, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	testkit.RequireNoError(t, err)
	if caller, requestErr := guard.AuthorizeClient(Origin{}, token); caller.Role != RoleWriter || requestErr != nil {
		t.Fatalf("the token was refused: %v", requestErr)
	}
	authority.writeFile(t, "node.crt", "half a file")
	testkit.RequireNoError(t, RevokeToken(authority.options.Directory, "importer"))
	for range 2 {
		expireCredentials(guard)
		if _, requestErr := guard.AuthorizeClient(Origin{}, token); requestErr == nil || strings.Contains(requestErr.Message, token) {
			t.Fatalf("the revoked token got %v", requestErr)
		}
	}
	_, err = performHandshake(t, guard.NewServerTLSConfig(), authority.loadClient(t, "reader"))
	testkit.RequireNoError(t, err)
	if strings.Count(log.String(), "keeping the previous certificates") != 1 {
		t.Errorf("expected one warning, got %q", log.String())
	}
}

func TestHTTPPolicy(t *testing.T) {
	authority := newTestAuthority(t)
	token, err := CreateToken(authority.options.Directory, "importer", RoleWriter, Limits{})
	testkit.RequireNoError(t, err)
	guard := authority.newGuard(t)
	handler := guard.WrapHandler(Policy{"/open/": RoleAnonymous, "/get": RoleReader, "/put": RoleWriter, "/admin/": RoleAdmin}, okHandler)
	for _, test := range []struct {
		clientName, authorization, path string
		expectedStatus                  int
	}{
		{"", "", "/open/health", http.StatusOK},
		{"", "", "/get", http.StatusUnauthorized},
		{"", "", "/open/../admin/split", http.StatusUnauthorized},
		{"reader", "", "/get", http.StatusOK},
		{"reader", "", "/put", http.StatusForbidden},
		{"writer", "", "/admin/split", http.StatusForbidden},
		{"admin", "", "/admin/split", http.StatusOK},
		{"admin", "", "/unlisted", http.StatusForbidden},
		{"", "Bearer " + token, "/put", http.StatusOK},
		{"", "basic", "/put", http.StatusOK},
		{"admin", "bearer " + token, "/admin/split", http.StatusForbidden},
		{"admin", "Bearer tdm_unknown", "/get", http.StatusUnauthorized},
	} {
		request := httptest.NewRequest(http.MethodGet, test.path, nil)
		request.TLS, err = performHandshake(t, guard.NewServerTLSConfig(), authority.loadClient(t, test.clientName))
		testkit.RequireNoError(t, err)
		if request.Header.Set("Authorization", test.authorization); test.authorization == "basic" {
			request.SetBasicAuth("anyone", token)
		}
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, request); response.Code != test.expectedStatus {
			t.Errorf("%+v: got status %d: %s", test, response.Code, response.Body)
		}
	}
}

func TestOriginCheck(t *testing.T) {
	guard, err := NewGuard(Config{AdvertiseAddress: "laptop.test:7400"})
	testkit.RequireNoError(t, err)
	handler := guard.WrapHandler(nil, okHandler)
	for _, test := range []struct {
		url, origin, site, destination string
		isAllowed                      bool
	}{
		{url: "http://127.0.0.1:7500/v1/get", isAllowed: true},
		{url: "http://[::1]:7500/v1/get", isAllowed: true},
		{url: "http://laptop.test:7500/v1/get", isAllowed: true},
		{url: "http://localhost:7500/v1/get", origin: "http://localhost:7500", site: "same-origin", isAllowed: true},
		{url: "http://localhost:7500/", site: "cross-site", destination: "document", isAllowed: true},
		{url: "http://localhost:7500/", site: "cross-site", destination: "iframe"},
		{url: "http://localhost:7500/v1/get", site: "cross-site", destination: "document"},
		{url: "http://localhost:7500/v1/get", site: "same-site", destination: "image"},
		{url: "http://localhost:7500/v1/put", origin: "http://localhost:3000"},
		{url: "http://localhost:7500/v1/put", origin: "null"},
		{url: "http://rebound.test:7500/v1/get", origin: "http://rebound.test:7500", site: "same-origin"},
	} {
		request := httptest.NewRequest(http.MethodGet, test.url, nil)
		request.RemoteAddr = "127.0.0.1:50000"
		request.Header = http.Header{"Origin": {test.origin}, "Sec-Fetch-Site": {test.site}, "Sec-Fetch-Dest": {test.destination}}
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, request); (response.Code == http.StatusOK) != test.isAllowed {
			t.Errorf("%+v: got status %d: %s", test, response.Code, response.Body)
		}
	}
}

func TestGRPCPolicy(t *testing.T) {
	authority := newTestAuthority(t)
	token, err := CreateToken(authority.options.Directory, "operator", RoleAdmin, Limits{})
	testkit.RequireNoError(t, err)
	guard := authority.newGuard(t)
	servicePolicy := Policy{"/grpc.health.v1.Health/": RoleAdmin, healthv1.Health_Check_FullMethodName: RoleReader}
	for _, test := range []struct {
		policy                        Policy
		clientName, token             string
		expectedUnary, expectedStream codes.Code
	}{
		{servicePolicy, "", "", codes.Unauthenticated, codes.Unauthenticated},
		{servicePolicy, "reader", "", codes.OK, codes.PermissionDenied},
		{servicePolicy, "", token, codes.OK, codes.OK},
		{Policy{}, "admin", "", codes.PermissionDenied, codes.PermissionDenied},
	} {
		listener := listenOnLoopback(t)
		server := grpc.NewServer(append(guard.NewServerOptions(test.policy), grpc.Creds(credentials.NewTLS(guard.NewServerTLSConfig("h2"))))...)
		healthv1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(authority.loadClient(t, test.clientName))))
		testkit.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })

		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+test.token)
		_, unaryErr := healthv1.NewHealthClient(connection).Check(ctx, &healthv1.HealthCheckRequest{})
		stream, streamErr := healthv1.NewHealthClient(connection).Watch(ctx, &healthv1.HealthCheckRequest{})
		if streamErr == nil {
			_, streamErr = stream.Recv()
		}
		if status.Code(unaryErr) != test.expectedUnary || status.Code(streamErr) != test.expectedStream {
			t.Errorf("%+v: got %v and %v", test, unaryErr, streamErr)
		}
	}
}
