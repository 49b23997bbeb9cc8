package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Config holds a node's security settings. The zero value is a node without TLS.
type Config struct {
	// CertsDirectory holds ca.crt, node.crt, node.key and optionally tokens.
	// If it is empty, traffic is not encrypted and every caller has RoleNode.
	CertsDirectory string
	// IsInsecure permits ListenAddresses other than loopback without CertsDirectory.
	IsInsecure      bool
	ListenAddresses []string
	// AdvertiseAddress names a host that HTTP requests may use besides localhost and IP addresses.
	AdvertiseAddress string
	// Logger receives reload failures and the expiration. Nil discards them.
	Logger *slog.Logger
}

// Guard authenticates and authorizes the callers of one node. It is safe for concurrent use.
type Guard struct {
	credentials    *reloader // nil without TLS
	advertisedHost string
}

// NewGuard loads the node's credentials, and refuses to expose a node without them by accident.
func NewGuard(config Config) (*Guard, error) {
	guard := &Guard{advertisedHost: stripPort(config.AdvertiseAddress)}
	if config.CertsDirectory == "" {
		for _, address := range config.ListenAddresses {
			if !config.IsInsecure && !isLoopbackAddress(address) {
				return nil, fmt.Errorf("listen address %q is not on loopback, so it needs --certs-dir or --insecure", address)
			}
		}
		return guard, nil
	}
	if config.IsInsecure {
		return nil, errors.New("--certs-dir and --insecure exclude each other")
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	var err error
	if guard.credentials, err = newReloader(config.CertsDirectory, config.Logger); err != nil {
		return nil, err
	}
	return guard, nil
}

// isLoopbackAddress reports whether address, with or without a port, names the loopback interface.
func isLoopbackAddress(address string) bool {
	host := stripPort(address)
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

func stripPort(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return strings.Trim(address, "[]")
}

// NewServerTLSConfig returns the configuration for a listener that offers the given ALPN protocols,
// or nil without TLS. Each handshake uses the current files. A client certificate is optional,
// and is verified if present.
func (g *Guard) NewServerTLSConfig(protocols ...string) *tls.Config {
	if g.credentials == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			current := g.credentials.getCurrent()
			return &tls.Config{
				MinVersion:   tls.VersionTLS13,
				NextProtos:   protocols,
				Certificates: []tls.Certificate{current.certificate},
				ClientCAs:    current.authorities,
				ClientAuth:   tls.VerifyClientCertIfGiven,
				// A resumed session would outlive the removal of its CA.
				SessionTicketsDisabled: true,
			}, nil
		},
	}
}

// NewPeerTLSConfig returns the configuration with which this node dials other nodes, or nil without TLS.
// It accepts any node certificate of the cluster's CA, whatever its host names: all nodes are equally trusted.
func (g *Guard) NewPeerTLSConfig() *tls.Config {
	if g.credentials == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &g.credentials.getCurrent().certificate, nil
		},
		InsecureSkipVerify: true, // RootCAs cannot be reloaded, so VerifyConnection checks the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifyNodeChain(state.PeerCertificates, g.credentials.getCurrent().authorities)
			return err
		},
	}
}

// GetExpiration returns when the node's certificate or its CA expires. It is zero without TLS.
func (g *Guard) GetExpiration() time.Time {
	if g.credentials == nil {
		return time.Time{}
	}
	return g.credentials.getCurrent().expiration
}

// AuthorizePeer returns nil if an accepted connection may use the peer protocol. It is for connections
// that bypass gRPC. state is from a completed handshake, or nil if the connection has no TLS.
func (g *Guard) AuthorizePeer(state *tls.ConnectionState) *meta.Error {
	_, requestErr := g.authorizeCaller(state, "", RoleNode)
	return requestErr
}

// AuthorizeClient reports whether the caller on a connection of the data protocol may write, and refuses
// one that may not even read. state is as for AuthorizePeer.
func (g *Guard) AuthorizeClient(state *tls.ConnectionState, token string) (canWrite bool, requestErr *meta.Error) {
	role, requestErr := g.authorizeCaller(state, token, RoleReader)
	return role >= RoleWriter, requestErr
}

// authorizeCaller returns the caller's role if it is at least required. A token overrides a certificate.
func (g *Guard) authorizeCaller(state *tls.ConnectionState, token string, required Role) (Role, *meta.Error) {
	role := RoleAnonymous
	switch {
	case g.credentials == nil:
		role = RoleNode
	case token != "":
		var isKnown bool
		if role, isKnown = g.credentials.getCurrent().tokenRoles[hashToken(token)]; !isKnown {
			return RoleAnonymous, meta.NewError(meta.CodeUnauthenticated, "the token is unknown or revoked")
		}
	case state != nil && len(state.VerifiedChains) > 0:
		role = getCertificateRole(state.VerifiedChains[0][0])
	}
	return role, checkRole(role, required)
}

// getCertificateRole returns the role in the organizational unit. RoleNode also needs
// the server key usage, which client certificates lack.
func getCertificateRole(certificate *x509.Certificate) Role {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 {
		return RoleAnonymous
	}
	if units[0] == RoleNode.String() && slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth) {
		return RoleNode
	}
	role, _ := ParseClientRole(units[0])
	return role
}

// verifyNodeChain checks that chain, which is not empty, starts with a valid node certificate, and returns when that ends.
func verifyNodeChain(chain []*x509.Certificate, authorities *x509.CertPool) (expiration time.Time, err error) {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if role := getCertificateRole(chain[0]); role != RoleNode {
		return expiration, fmt.Errorf("certificate %q has the %s role, expected node", chain[0].Subject.CommonName, role)
	}
	verifiedChains, err := chain[0].Verify(options)
	for _, verified := range verifiedChains {
		first := slices.MinFunc(verified, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiration) {
			expiration = first.NotAfter
		}
	}
	return expiration, err
}

func newUnlistedError(endpoint string) *meta.Error {
	return meta.NewError(meta.CodePermissionDenied, "no role may call %q", endpoint)
}
