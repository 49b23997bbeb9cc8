package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the longest time for which a change in the certificates directory has no effect.
const reloadInterval = time.Second

// nodeCredentials is one consistent, immutable view of a certificates directory.
type nodeCredentials struct {
	authorities *x509.CertPool
	certificate tls.Certificate
	// expiration is when certificate or its CA expires.
	expiration time.Time
	tokens     map[tokenHash]*identity
	reloadAt   time.Time
}

// reloader rereads a certificates directory on use, so an idle node does no work for it.
type reloader struct {
	directory  string
	identities *identityCache
	logger     *slog.Logger
	current    atomic.Pointer[nodeCredentials]

	mutex sync.Mutex
	// fileVersions identifies the files at the last load, successful or not.
	fileVersions     string
	hasLoadFailed    bool
	loggedExpiration time.Time
}

func newReloader(directory string, identities *identityCache, logger *slog.Logger) (*reloader, error) {
	r := &reloader{directory: directory, identities: identities, logger: logger}
	r.fileVersions = r.readFileVersions()
	loaded := &nodeCredentials{reloadAt: time.Now().Add(reloadInterval)}
	if err := loaded.loadCertificates(directory); err != nil {
		return nil, err
	}
	if err := loaded.loadTokens(directory, identities); err != nil {
		return nil, err
	}
	r.current.Store(loaded)
	return r, nil
}

// getCurrent returns credentials that are at most reloadInterval older than the last valid files.
func (r *reloader) getCurrent() *nodeCredentials {
	if current := r.current.Load(); time.Now().Before(current.reloadAt) {
		return current
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := *r.current.Load()
	if time.Now().Before(next.reloadAt) {
		return &next
	}
	// A load can fail only for a while, as for a certificate that is not yet valid.
	if versions := r.readFileVersions(); versions != r.fileVersions || r.hasLoadFailed {
		// The two loads are independent, so a half-copied certificate does not delay a revocation.
		certificateErr, tokenErr := next.loadCertificates(r.directory), next.loadTokens(r.directory, r.identities)
		if certificateErr != nil && versions != r.fileVersions {
			r.logger.Warn("keeping the previous certificates", "error", certificateErr)
		}
		if tokenErr != nil && versions != r.fileVersions {
			r.logger.Warn("keeping the previous tokens", "error", tokenErr)
		}
		r.fileVersions, r.hasLoadFailed = versions, certificateErr != nil || tokenErr != nil
	}
	if time.Now().After(next.expiration) && !next.expiration.Equal(r.loggedExpiration) {
		r.loggedExpiration = next.expiration
		r.logger.Error("the certificate in node.crt or ca.crt has expired, so new connections fail", "directory", r.directory, "expiration", next.expiration)
	}
	next.reloadAt = time.Now().Add(reloadInterval)
	r.current.Store(&next)
	return &next
}

func (r *reloader) readFileVersions() string {
	var versions []byte
	for _, name := range []string{authorityName + certificateSuffix, nodeName + certificateSuffix, nodeName + keySuffix, tokensFileName} {
		if info, err := os.Stat(filepath.Join(r.directory, name)); err == nil {
			versions = fmt.Appendln(versions, name, info.ModTime().UnixNano(), info.Size(), info.Mode())
		}
	}
	return string(versions)
}

// loadCertificates changes nothing if it fails.
func (c *nodeCredentials) loadCertificates(directory string) error {
	authorities, err := loadAuthorities(directory)
	if err != nil {
		return err
	}
	certificate, err := loadKeyPair(filepath.Join(directory, nodeName+certificateSuffix), filepath.Join(directory, nodeName+keySuffix))
	if err != nil {
		return err
	}
	chain := make([]*x509.Certificate, len(certificate.Certificate))
	for i, encoded := range certificate.Certificate {
		if chain[i], err = x509.ParseCertificate(encoded); err != nil {
			return fmt.Errorf("parse node.crt in %s: %w", directory, err)
		}
	}
	expiration, err := verifyNodeChain(chain, authorities)
	if err != nil {
		return fmt.Errorf("verify node.crt against ca.crt in %s: %w", directory, err)
	}
	c.authorities, c.certificate, c.expiration = authorities, certificate, expiration
	return nil
}

// loadTokens changes nothing if it fails.
func (c *nodeCredentials) loadTokens(directory string, identities *identityCache) error {
	records, err := readTokenRecords(directory)
	if err != nil {
		return err
	}
	c.tokens = make(map[tokenHash]*identity, len(records))
	for _, record := range records {
		c.tokens[record.hash] = identities.findIdentity(record.name, record.encodeFields())
	}
	return nil
}
