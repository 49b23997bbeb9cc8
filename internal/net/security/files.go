package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// The files of a certificates directory are ca.crt, ca.key, node.crt, node.key,
// client.NAME.crt, client.NAME.key and tokens.
const (
	authorityName     = "ca"
	nodeName          = "node"
	clientPrefix      = "client."
	certificateSuffix = ".crt"
	keySuffix         = ".key"
	tokensFileName    = "tokens"

	directoryMode  fs.FileMode = 0o700
	secretFileMode fs.FileMode = 0o600
	publicFileMode fs.FileMode = 0o644
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// validateName accepts the client and token names that are safe in file names and in the tokens file.
func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %q must be 1 to 64 letters, digits or ._@- and start with a letter or digit", name)
	}
	return nil
}

// LoadClientTLS returns the configuration of a client that trusts ca.crt in directory, and presents
// client.NAME.crt unless clientName is empty. Each handshake rereads the client certificate.
func LoadClientTLS(directory, clientName string) (*tls.Config, error) {
	authorities, err := loadAuthorities(directory)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authorities}
	if clientName == "" {
		return config, nil
	}
	if err := validateName(clientName); err != nil {
		return nil, err
	}
	basePath := filepath.Join(directory, clientPrefix+clientName)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := loadKeyPair(basePath+certificateSuffix, basePath+keySuffix)
		return &certificate, err
	}
	if _, err := config.GetClientCertificate(nil); err != nil {
		return nil, err
	}
	return config, nil
}

// ListClientNames returns the names of the client certificates in directory, sorted.
func ListClientNames(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read certificates directory: %w", err)
	}
	var names []string
	for _, entry := range entries {
		name, hasPrefix := strings.CutPrefix(entry.Name(), clientPrefix)
		if name, hasSuffix := strings.CutSuffix(name, certificateSuffix); hasPrefix && hasSuffix {
			names = append(names, name)
		}
	}
	return names, nil
}

// loadAuthorities reads ca.crt, which holds several certificates while a CA is being replaced.
func loadAuthorities(directory string) (*x509.CertPool, error) {
	path := filepath.Join(directory, authorityName+certificateSuffix)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read CA certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return authorities, nil
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	if info, err := os.Stat(keyPath); err == nil && info.Mode().Perm()&0o007 != 0 {
		return tls.Certificate{}, fmt.Errorf("private key %s has mode %04o, which gives all users access; run chmod 600 on it",
			keyPath, info.Mode().Perm())
	}
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load certificate %s: %w", certificatePath, err)
	}
	return certificate, nil
}
