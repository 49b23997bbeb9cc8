package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// checkReadiness requests /readyz from address on a new connection, which trusts the ca.crt in certsDirectory.
func checkReadiness(t *testing.T, address, certsDirectory string) error {
	t.Helper()
	tlsConfig, err := security.LoadClientTLS(certsDirectory, "")
	testkit.RequireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: clustertest.Timeout}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+"/readyz", nil)
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s, expected 200", address, response.Status)
	}
	return nil
}

// checkCARotation follows the procedure of docs/security.md. A further load balancer stands for each reload, so that the
// earlier ones show what happens without it. hasCertificate is true if the load balancer ends TLS.
func (c balancedCluster) checkCARotation(launchBalancer func(balancedCluster) *backgroundProcess, hasCertificate bool) {
	t, certs := c.t, c.GetManifest().CertsDirectory
	cli, newAuthority, nextPortOffset := newProgram(t, clustertest.BuildBinary(t)), filepath.Join(t.TempDir(), "ca"), 10
	reloadBalancer := func() (httpAddress string) {
		c.grpcAddress, c.httpAddress = getSpareAddress(t, c.Cluster, nextPortOffset), getSpareAddress(t, c.Cluster, nextPortOffset+1)
		nextPortOffset += 2
		launchBalancer(c)
		clustertest.WaitUntil(t, func() error {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", c.httpAddress)
			if err != nil {
				return err
			}
			return connection.Close()
		})
		return c.httpAddress
	}
	requireReadiness := func(address, certsDirectory string) {
		clustertest.WaitUntil(t, func() error { return checkReadiness(t, address, certsDirectory) })
	}
	requireFailure := func(address, certsDirectory string) {
		clustertest.WaitUntil(t, func() error {
			if checkReadiness(t, address, certsDirectory) == nil {
				return errors.New("the load balancer works without its reload")
			}
			return nil
		})
	}
	writeAuthorities := func(content string) {
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(certs, "ca.crt"), []byte(content), 0o600))
	}

	neverReloaded := reloadBalancer()
	cli.requireSuccess("certs", "create-ca", "--certs-dir", newAuthority)
	writeAuthorities(readFile(t, certs, "ca.crt") + readFile(t, newAuthority, "ca.crt"))
	reloaded := reloadBalancer()

	cli.requireSuccess("certs", "create-node", "localhost", "127.0.0.1", "--ca-dir", newAuthority, "--certs-dir", certs, "--overwrite")
	for _, node := range c.GetManifest().Nodes {
		requireReadiness(node.HTTPAddress, newAuthority)
	}
	requireFailure(neverReloaded, certs)
	requireReadiness(reloaded, certs)

	if hasCertificate {
		requireFailure(reloaded, newAuthority)
		reloaded = reloadBalancer()
	}
	writeAuthorities(readFile(t, newAuthority, "ca.crt"))
	requireReadiness(reloaded, certs)
}

func TestCARotationBehindHAProxy(t *testing.T) {
	startBalancedCluster(t).checkCARotation(balancedCluster.launchHAProxy, false)
}

func TestCARotationBehindNginx(t *testing.T) {
	startBalancedCluster(t).checkCARotation(balancedCluster.launchNginx, true)
}
