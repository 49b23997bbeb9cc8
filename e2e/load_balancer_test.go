package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// balancedCluster has three nodes with TLS, and the addresses of a load balancer for them.
type balancedCluster struct {
	*localcluster.Cluster
	t                        *testing.T
	grpcAddress, httpAddress string
}

func startBalancedCluster(t *testing.T) balancedCluster {
	t.Helper()
	testkit.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, HasTLS: true})
	return balancedCluster{cluster, t, getSpareAddress(t, cluster, 10), getSpareAddress(t, cluster, 11)}
}

// writeConfiguration copies a file of deploy/ to directory, with the addresses and certificates of the test.
func (c balancedCluster) writeConfiguration(directory, name string) {
	certs := c.GetManifest().CertsDirectory
	replacements := []string{
		"bind :7400", "bind " + c.grpcAddress, "bind :7500", "bind " + c.httpAddress, "/etc/haproxy/tidemark-ca.crt", certs + "/ca.crt",
		"listen 7400", "listen " + c.grpcAddress, "listen 7500", "listen " + c.httpAddress, "/etc/nginx/tidemark-ca.crt", certs + "/ca.crt",
		"/etc/nginx/kv.", certs + "/node.", "kv.example.com", "localhost", "maxconn 4000", "maxconn 200",
	}
	for index, node := range c.GetManifest().Nodes {
		host := fmt.Sprintf("east-%d.example.com", index+1)
		_, httpPort, _ := net.SplitHostPort(node.HTTPAddress)
		replacements = append(replacements, host+":7400\n", node.Address+" port "+httpPort+"\n", host+":7400", node.Address, host+":7500", node.HTTPAddress)
	}
	content := strings.NewReplacer(replacements...).Replace(readFile(c.t, clustertest.GetModuleRoot(c.t), "deploy", name))
	testkit.RequireNoError(c.t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
}

// newRequests returns two reads and a write for each protocol, and a conflict. A write fails if its key exists, as after a repetition.
func (c balancedCluster) newRequests() map[string]func(key string) error {
	t, certs := c.t, c.GetManifest().CertsDirectory
	token := strings.TrimSpace(newProgram(t, clustertest.BuildBinary(t)).requireSuccess("certs", "create-token", "shop", "--role", "writer", "--certs-dir", certs))
	testkit.SleepExcludingStalls(time.Second) // Each node accepts a new token within this time.
	tlsConfig, err := security.LoadClientTLS(certs, "")
	testkit.RequireNoError(t, err)
	node, err := rpcclient.New(rpcclient.Config{Address: c.grpcAddress, TLS: tlsConfig, Token: token, Timeout: time.Minute})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = node.Close() })
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone()}}
	sendHTTP := func(method, path, body string) error {
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+c.httpAddress+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, reply)
		}
		return err
	}
	return map[string]func(string) error{
		"http-get": func(key string) error { return sendHTTP(http.MethodGet, "/v1/get?timeout=30s&key="+key, "") },
		"http-stale-get": func(key string) error {
			return sendHTTP(http.MethodGet, "/v1/get?timeout=30s&staleness=3s&key="+key, "")
		},
		"http-put": func(key string) error {
			return sendHTTP(http.MethodPost, "/v1/put?timeout=30s", fmt.Sprintf(`{"key": %q, "value": "booked", "if_timestamp": "0"}`, key))
		},
		"grpc-get": func(key string) error {
			_, err := node.Get(t.Context(), &tidemarkv1.GetRequest{Keys: [][]byte{[]byte(key)}})
			return err
		},
		"grpc-stale-get": func(key string) error {
			options := &tidemarkv1.ReadOptions{Time: &tidemarkv1.ReadOptions_Staleness{Staleness: durationpb.New(localcluster.FollowerReadStaleness)}}
			_, err := node.Get(t.Context(), &tidemarkv1.GetRequest{Keys: [][]byte{[]byte(key)}, Options: options})
			return err
		},
		// The error has the key in its headers.
		"grpc-conflict": func(key string) error {
			longKey := []byte(key + strings.Repeat("~", meta.MaxKeyBytes-len(key)))
			_, err := node.Commit(t.Context(), &tidemarkv1.KVCommitRequest{
				Writes: []*tidemarkv1.CommitWrite{{Key: longKey}}, Checks: []*tidemarkv1.Check{{Key: longKey, IfTimestamp: 1}},
			})
			if errors.Is(err, &meta.Error{Code: meta.CodeConditionFailed}) {
				return nil
			}
			return errors.Join(errors.New("expected condition_failed"), err)
		},
		"grpc-put": func(key string) error {
			_, err := node.Put(t.Context(), &tidemarkv1.PutRequest{Key: []byte(key), Options: &tidemarkv1.WriteOptions{IfTimestamp: new(int64(0))}})
			return err
		},
	}
}

func (c balancedCluster) checkRollingRestart() {
	t := c.t
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for name, sendRequest := range c.newRequests() {
		// The load balancer must listen.
		attemptCount := 0
		clustertest.WaitUntil(t, func() (err error) {
			for successCount := 0; successCount < 10 && err == nil; successCount++ {
				attemptCount++
				err = sendRequest(fmt.Sprint(name, "-first-", attemptCount))
			}
			return err
		})
		clients.Go(func() {
			requestCount, maxLatency := 0, time.Duration(0)
			for ; retry.SleepFor(ctx, 2*time.Millisecond) == nil && !t.Failed(); requestCount++ {
				startTime := time.Now()
				if err := sendRequest(fmt.Sprint(name, requestCount)); err != nil {
					t.Errorf("%s %d: %v", name, requestCount, err)
				}
				maxLatency = max(maxLatency, time.Since(startTime))
			}
			t.Logf("%s: %d requests, the longest in %v", name, requestCount, maxLatency.Round(time.Millisecond))
		})
	}
	for _, process := range c.ListProcesses() {
		testkit.SleepExcludingStalls(2500 * time.Millisecond) // two health checks
		testkit.RequireNoError(t, process.Stop(clustertest.NewContext(t)))
		testkit.RequireNoError(t, process.Restart())
		clustertest.WaitUntil(t, func() error {
			_, err := process.CallHTTP(t.Context(), http.MethodGet, "/readyz", nil)
			return err
		})
	}
}

func TestRollingRestartBehindHAProxy(t *testing.T) {
	haproxy, cluster := newProgram(t, clustertest.FindProgram(t, "haproxy")), startBalancedCluster(t)
	cluster.writeConfiguration(haproxy.directory, "haproxy.cfg")
	haproxy.startCommand("-db", "-f", "haproxy.cfg")
	cluster.checkRollingRestart()
	requireContains(t, readFile(t, cluster.ListProcesses()[2].GetLogPath()), "serving until load balancers")
}

func TestRollingRestartBehindNginx(t *testing.T) {
	nginx, cluster := newProgram(t, clustertest.FindProgram(t, "nginx")), startBalancedCluster(t)
	cluster.writeConfiguration(nginx.directory, "nginx.conf")
	const mainConfiguration = `daemon off; master_process off; pid pid; error_log stderr; events {} http { access_log off; include nginx.conf;
		client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi; }`
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(nginx.directory, "main.conf"), []byte(mainConfiguration), 0o600))
	nginx.startCommand("-e", "stderr", "-p", nginx.directory, "-c", "main.conf")
	cluster.checkRollingRestart()
}
