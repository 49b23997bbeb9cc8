package e2e

import (
	"bufio"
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
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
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

func startBalancedCluster(t *testing.T, nodeArguments ...string) balancedCluster {
	t.Helper()
	testkit.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, HasTLS: true, HasFaultInjection: true, NodeArguments: nodeArguments})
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

func (c balancedCluster) createToken() string {
	cli := newProgram(c.t, clustertest.BuildBinary(c.t))
	token := cli.requireSuccess("certs", "create-token", "shop", "--role", "writer", "--certs-dir", c.GetManifest().CertsDirectory)
	testkit.SleepExcludingStalls(time.Second) // Each node accepts a new token within this time.
	return strings.TrimSpace(token)
}

// newHTTPSender returns a function that sends a request to the load balancer, and fails unless the status is 200.
func (c balancedCluster) newHTTPSender(token string) func(method, path, body string) error {
	tlsConfig, err := security.LoadClientTLS(c.GetManifest().CertsDirectory, "")
	testkit.RequireNoError(c.t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	return func(method, path, body string) error {
		request, _ := http.NewRequestWithContext(c.t.Context(), method, "https://"+c.httpAddress+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := httpClient.Do(request)
		if err != nil {
			return errors.Unwrap(err) // err itself contains the whole URL.
		}
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, reply)
		}
		return err
	}
}

// newBalancedCLI returns the tidemark binary, directed at the load balancer, once that has forwarded a put of key.
func (c balancedCluster) newBalancedCLI(token, key string) program {
	cli := newCLI(c.t, localcluster.Node{Address: c.grpcAddress}).withVariables("TIDEMARK_CERTS_DIR="+c.GetManifest().CertsDirectory, "TIDEMARK_TOKEN="+token)
	cli.waitForOutput("timestamp", "put", key, "booked", "--json")
	return cli
}

// newRequests returns two reads and a write for each protocol, and a conflict. A write fails if its key exists, as after a repetition.
func (c balancedCluster) newRequests(token string) map[string]func(key string) error {
	t, certs := c.t, c.GetManifest().CertsDirectory
	tlsConfig, err := security.LoadClientTLS(certs, "")
	testkit.RequireNoError(t, err)
	node, err := rpcclient.New(rpcclient.Config{Address: c.grpcAddress, TLS: tlsConfig, Token: token, Timeout: time.Minute})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = node.Close() })
	sendHTTP := c.newHTTPSender(token)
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
	for name, sendRequest := range c.newRequests(c.createToken()) {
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

func startHAProxy(t *testing.T) (balancedCluster, *backgroundProcess) {
	t.Helper()
	cluster := startBalancedCluster(t)
	return cluster, cluster.launchHAProxy()
}

func (c balancedCluster) launchHAProxy() *backgroundProcess {
	haproxy := newProgram(c.t, clustertest.FindProgram(c.t, "haproxy"))
	c.writeConfiguration(haproxy.directory, "haproxy.cfg")
	return haproxy.startCommand("-db", "-f", "haproxy.cfg")
}

func startNginx(t *testing.T, nodeArguments ...string) balancedCluster {
	t.Helper()
	cluster := startBalancedCluster(t, nodeArguments...)
	cluster.launchNginx()
	return cluster
}

func (c balancedCluster) launchNginx() *backgroundProcess {
	nginx := newProgram(c.t, clustertest.FindProgram(c.t, "nginx"))
	c.writeConfiguration(nginx.directory, "nginx.conf")
	const mainConfiguration = `daemon off; master_process off; pid pid; error_log stderr; events {} http { access_log off; include nginx.conf;
		client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi; }`
	testkit.RequireNoError(c.t, os.WriteFile(filepath.Join(nginx.directory, "main.conf"), []byte(mainConfiguration), 0o600))
	return nginx.startCommand("-e", "stderr", "-p", nginx.directory, "-c", "main.conf")
}

func TestRollingRestartBehindHAProxy(t *testing.T) {
	cluster, _ := startHAProxy(t)
	cluster.checkRollingRestart()
	requireContains(t, readFile(t, cluster.ListProcesses()[2].GetLogPath()), "serving until load balancers")
}

func TestRollingRestartBehindNginx(t *testing.T) {
	startNginx(t).checkRollingRestart()
}

const boundedGetPath = "/v1/get?key=shipment/1&max_staleness=1h"

// startHAProxyWithoutAMajority kills all nodes but the first, and returns once that one has served bounded reads as a backup server.
func startHAProxyWithoutAMajority(t *testing.T) (_ balancedCluster, _ *backgroundProcess, token string) {
	t.Helper()
	cluster, haproxy := startHAProxy(t)
	token = cluster.createToken()
	cli, processes := cluster.newBalancedCLI(token, "shipment/1"), cluster.ListProcesses()
	clustertest.WaitUntil(t, func() error {
		reply, err := processes[0].CallHTTP(t.Context(), http.MethodGet, "/v1/get?key=shipment/1&staleness=3s", nil)
		if err == nil && !strings.Contains(string(reply), "booked") {
			return fmt.Errorf("the reply is %s, expected the value", reply)
		}
		return err
	})
	for index, process := range processes[1:] {
		testkit.RequireNoError(t, process.Kill())
		haproxy.waitForOutput(fmt.Sprintf("tidemark_http/east-%d is DOWN", index+2))
	}
	haproxy.waitForOutput("tidemark_http/east-1 is DOWN")
	sendHTTP := cluster.newHTTPSender(token)
	clustertest.WaitUntil(t, func() error { return sendHTTP(http.MethodGet, boundedGetPath, "") })
	cli.waitForOutput("booked", "get", "shipment/1", "--max-staleness", "1h")
	return cluster, haproxy, token
}

func TestHAProxyForwardsBoundedReadsWhileNoNodeIsReady(t *testing.T) {
	startHAProxyWithoutAMajority(t)
}

func TestKnownIssueHAProxySendsBoundedReadsToANodeWithoutData(t *testing.T) {
	cluster, haproxy, token := startHAProxyWithoutAMajority(t)
	haproxy.waitForOutput("tidemark_running/east-2 is DOWN")
	testkit.RequireNoError(t, cluster.ListProcesses()[1].Restart("--data-dir", filepath.Join(filepath.Dir(cluster.GetManifestPath()), "empty-disk")))
	haproxy.waitForOutput("tidemark_http/east-2-unready is UP")
	// Each trial leaves its connection open, so leastconn soon chooses the second node.
	testkit.SearchForKnownIssue(t, func() error { return cluster.newHTTPSender(token)(http.MethodGet, boundedGetPath, "") })
}

func TestKnownIssueNginxSendsRequestsToANodeThatHasNotJoined(t *testing.T) {
	const requestCount = 30
	cluster := startNginx(t)
	token := cluster.createToken()
	testkit.RequireNoError(t, cluster.newRequests(token)["http-put"]("shipment/1"))
	sendHTTP := cluster.newHTTPSender(token)
	clustertest.WaitUntil(t, func() error { return sendHTTP(http.MethodGet, boundedGetPath, "") })
	// The other two nodes keep their majority. The third expects another cluster, and so never joins.
	process, directory := cluster.ListProcesses()[2], filepath.Join(filepath.Dir(cluster.GetManifestPath()), "empty-disk")
	testkit.RequireNoError(t, process.Restart("--data-dir", directory, "--cluster-id", uuid.NewString()))
	clustertest.WaitUntil(t, func() error {
		_, err := process.CallHTTP(t.Context(), http.MethodGet, "/healthz", nil)
		return err
	})
	var err error
	for index := 0; index < requestCount && err == nil; index++ {
		err = sendHTTP(http.MethodGet, boundedGetPath, "")
	}
	testkit.RequireKnownIssue(t, err)
}

// newWatchStarters returns a function for each protocol that starts a watch with a snapshot, and leaves it open once it has delivered expectedValue.
func (c balancedCluster) newWatchStarters(token, expectedValue string) map[string]func() error {
	t := c.t
	tlsConfig, err := security.LoadClientTLS(c.GetManifest().CertsDirectory, "")
	testkit.RequireNoError(t, err)
	connection, err := grpc.NewClient(c.grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone()}}
	ctx := metadata.AppendToOutgoingContext(clustertest.NewContext(t), "authorization", "Bearer "+token)
	return map[string]func() error{
		"gRPC": func() error {
			stream, err := tidemarkv1.NewChangesClient(connection).Watch(ctx, &tidemarkv1.WatchRequest{Prefix: []byte("shipment/"), Snapshot: true})
			for response := new(tidemarkv1.WatchResponse); err == nil && !strings.Contains(response.String(), expectedValue); {
				response, err = stream.Recv()
			}
			return err
		},
		"HTTP": func() error {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.httpAddress+"/v1/watch?prefix=shipment/&snapshot=true", http.NoBody)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			t.Cleanup(func() { _ = response.Body.Close() })
			line := ""
			for reader := bufio.NewReader(response.Body); !strings.Contains(line, expectedValue); {
				previousLine := line
				if line, err = reader.ReadString('\n'); err != nil {
					return fmt.Errorf("%w after %s", err, previousLine)
				}
			}
			return nil
		},
	}
}

// cutOffLastNode separates the third node from its peers, and returns once those have written "delivered" to shipment/1.
func (c balancedCluster) cutOffLastNode(token string) {
	cli, processes := c.newBalancedCLI(token, "shipment/1"), c.ListProcesses()
	peerIDs := []meta.NodeID{processes[0].GetNode().ID, processes[1].GetNode().ID}
	testkit.RequireNoError(c.t, processes[2].SetFaults(c.t.Context(), faults.Faults{BlockedNodes: peerIDs}))
	cli.withVariables("TIDEMARK_HOST="+processes[0].GetNode().Address).waitForOutput("timestamp", "put", "shipment/1", "delivered", "--json")
}

// The cut-off node holds each request until its timeout, so one request gives it more than the other nodes have.
func TestPlainRequestsAvoidACutOffNodeBehindNginx(t *testing.T) {
	// If each request reaches a random node, the test passes with a probability below 1e-5.
	const requestCount, maxFailureCount, maxSendInterval = 60, 5, time.Second
	cluster := startNginx(t)
	token := cluster.createToken()
	requests := cluster.newRequests(token)
	cluster.cutOffLastNode(token)
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for _, name := range []string{"http-get", "grpc-get"} {
		var successCount atomic.Int64
		for range requestCount {
			finished := make(chan struct{})
			callers.Go(func() {
				defer close(finished)
				if requests[name]("shipment/1") == nil {
					successCount.Add(1)
				}
			})
			select {
			case <-finished:
			case <-time.After(maxSendInterval):
			}
		}
		if failureCount := requestCount - successCount.Load(); failureCount > maxFailureCount {
			t.Errorf("%s: %d of %d requests have not succeeded, expected at most %d", name, failureCount, requestCount, maxFailureCount)
		}
	}
}

// The cut-off node accepts connections and ends each watch, so it always has the fewest streams.
func TestWatchesLeaveACutOffNodeBehindNginx(t *testing.T) {
	// If each attempt reaches a random node, a watch needs more attempts with a probability below 1e-9.
	const watchCount, maxAttemptCount = 4, 20
	cluster := startNginx(t, "--wait-when-cut-off=false")
	token := cluster.createToken()
	cluster.cutOffLastNode(token)
	for protocol, startWatch := range cluster.newWatchStarters(token, "delivered") {
		for index := range watchCount {
			err := startWatch()
			for attemptCount := 1; err != nil && attemptCount < maxAttemptCount; attemptCount++ {
				err = startWatch()
			}
			if err != nil {
				t.Errorf("%s watch %d has failed %d times: %v", protocol, index, maxAttemptCount, err)
				break
			}
		}
	}
}

func TestNginxForwardsLargeRequests(t *testing.T) {
	cluster := startNginx(t, "--memory=4GiB")
	token := cluster.createToken()
	cluster.newBalancedCLI(token, "shipment/1")
	sendHTTP := cluster.newHTTPSender(token)
	getPath := "/v1/get?timeout=1m" + strings.Repeat("&key="+strings.Repeat("k", 110), meta.MaxRequestKeys)
	if err := sendHTTP(http.MethodGet, getPath, ""); err != nil {
		t.Errorf("a get with a URL of %d bytes: %v", len(getPath), err)
	}
	const commit = `{"writes": [{"key": "shipment/1", "value": "delivered"}]}`
	if err := sendHTTP(http.MethodPost, "/v1/commit?timeout=1m", strings.Repeat(" ", httpapi.MaxCommitBodyBytes-len(commit))+commit); err != nil {
		t.Errorf("a commit with a body of %d bytes: %v", httpapi.MaxCommitBodyBytes, err)
	}
}
