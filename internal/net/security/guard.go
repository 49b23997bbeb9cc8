package security

import (
	"cmp"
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
	// AllowedOrigins lists the origins whose pages may request CrossOriginPaths with a token. It needs CertsDirectory.
	AllowedOrigins, CrossOriginPaths []string
	// Logger receives reload failures, the expiration, administrative actions and denials. Nil discards them.
	Logger *slog.Logger
	// ClientLoad may be nil.
	ClientLoad LoadSampler
}

// Guard authenticates and authorizes the callers of one node. It is safe for concurrent use.
type Guard struct {
	credentials    *reloader // nil without TLS
	advertisedHost string
	crossOrigin    crossOriginPolicy
	audit          auditLog
	clientLoad     LoadSampler
	identities     identityCache
}

// NewGuard loads the node's credentials, and refuses to expose a node without them by accident.
func NewGuard(config Config) (*Guard, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	guard := &Guard{advertisedHost: stripPort(config.AdvertiseAddress), audit: auditLog{logger: config.Logger}, clientLoad: config.ClientLoad}
	if err := CheckAllowedOrigins(config.AllowedOrigins, config.CertsDirectory); err != nil {
		return nil, err
	}
	guard.crossOrigin = crossOriginPolicy{origins: config.AllowedOrigins, paths: config.CrossOriginPaths}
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
	var err error
	if guard.credentials, err = newReloader(config.CertsDirectory, &guard.identities, config.Logger); err != nil {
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

// Origin is the connection on which a request has arrived.
type Origin struct {
	// TLS is from a completed handshake, or nil if the connection has no TLS.
	TLS *tls.ConnectionState
	// Address is the remote one. It may be nil.
	Address fmt.Stringer
}

// AuthorizePeer returns nil if an accepted connection may use the peer protocol.
func (g *Guard) AuthorizePeer(origin Origin) *meta.Error {
	_, requestErr := g.authorizeCaller(origin, "", RoleNode, "peer protocol")
	return requestErr
}

// AuthorizeClient returns the caller on a connection of the data protocol, and refuses one that may not read.
func (g *Guard) AuthorizeClient(origin Origin, token string) (Caller, *meta.Error) {
	return g.authorizeCaller(origin, token, RoleReader, "data protocol")
}

// authorizeCaller fails unless the caller's role is at least required.
func (g *Guard) authorizeCaller(origin Origin, token string, required Role, operation string) (Caller, *meta.Error) {
	caller, requestErr := g.identifyCaller(origin, token)
	if requestErr != nil {
		return caller, caller.recordDenial(requestErr, "operation", operation)
	}
	return caller, caller.CheckRole(required, operation)
}

// identifyCaller records no denial. A token overrides a certificate.
func (g *Guard) identifyCaller(origin Origin, token string) (Caller, *meta.Error) {
	var caller Caller
	switch {
	case g.credentials == nil:
		caller.Role = RoleNode
	case token != "":
		if known := g.credentials.getCurrent().tokens[hashToken(token)]; known != nil {
			caller = known.newCaller()
		}
	case origin.TLS != nil && len(origin.TLS.VerifiedChains) > 0:
		caller = g.identifyCertificate(origin.TLS.VerifiedChains[0][0])
	}
	if caller.guard, caller.address = g, origin.Address; token != "" && caller.Role == RoleAnonymous {
		return caller, meta.NewError(meta.CodeUnauthenticated, "the token is unknown or revoked")
	}
	if g.clientLoad != nil {
		caller.sampleWeight = g.clientLoad.DrawWeight()
	}
	return caller, nil
}

func (g *Guard) identifyCertificate(certificate *x509.Certificate) Caller {
	if role := getCertificateRole(certificate); role > RoleMonitor {
		return Caller{Name: certificate.Subject.CommonName, Role: role}
	}
	return g.identities.findIdentity(certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit).newCaller()
}

// getCertificateRole returns the role of a certificate with one organizational unit. RoleNode also needs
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
	return meta.NewError(meta.CodePermissionDenied, "no role may call %.96q", endpoint)
}
