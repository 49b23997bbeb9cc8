package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// sharedCluster has the tokens admin, monitor, billing and throttled, and the certificate billing.
// The range bounds outside billing/ contain "secret".
type sharedCluster struct {
	t                       *testing.T
	nodes                   []*testNode
	tokens                  map[string]string
	certsDirectory, logPath string
}

func startSharedCluster(t *testing.T, nodeCount int) *sharedCluster {
	t.Helper()
	t.Parallel()
	c := &sharedCluster{t: t, certsDirectory: t.TempDir(), logPath: filepath.Join(t.TempDir(), "log")}
	options := security.IssueOptions{Directory: c.certsDirectory, Lifetime: time.Hour}
	authority := requireValue(security.CreateAuthority(options))
	options.Lifetime, options.Limits = time.Hour/2, security.Limits{Prefixes: [][]byte{[]byte("billing/"), []byte("tax/")}}
	testkit.RequireNoError(t, errors.Join(authority.IssueNode([]string{"127.0.0.1"}, options), authority.IssueClient("billing", security.RoleWriter, options)))
	c.tokens = map[string]string{
		"admin":     requireValue(security.CreateToken(c.certsDirectory, "admin", security.RoleAdmin, security.Limits{})),
		"monitor":   requireValue(security.CreateToken(c.certsDirectory, "monitor", security.RoleMonitor, security.Limits{})),
		"billing":   requireValue(security.CreateToken(c.certsDirectory, "billing", security.RoleWriter, options.Limits)),
		"throttled": requireValue(security.CreateToken(c.certsDirectory, "throttled", security.RoleWriter, security.Limits{Rate: 1})),
	}
	log := requireValue(os.Create(c.logPath))
	t.Cleanup(func() { _ = log.Close() })
	c.nodes = startNodes(t, nodeCount, func(config *Config) {
		config.CertsDirectory, config.Logger = c.certsDirectory, slog.New(slog.NewTextHandler(io.MultiWriter(log, t.Output()), nil))
	})
	administrator, ctx := tidemarkv1.NewAdminClient(c.dialGRPC("admin")), newContext(t)
	request := &tidemarkv1.InitRequest{ExpectedNodeCount: uint32(nodeCount)}
	for key := range strings.FieldsSeq("a/secret billing/5 orders/secret1 orders/secret2 z/secret") {
		request.SplitKeys = append(request.SplitKeys, []byte(key))
	}
	requireValue(administrator.Init(ctx, request))
	requireValue(administrator.SetLeasePreference(ctx, &tidemarkv1.SetLeasePreferenceRequest{Prefix: []byte("z/secret"), Region: "us-east"}))
	requireValue(c.dialClient("admin").Put(ctx, []byte("orders/1"), []byte("secret"), client.WriteOptions{}))
	return c
}

func (c *sharedCluster) dialGRPC(name string) *grpc.ClientConn {
	connection := requireValue(grpc.NewClient(c.nodes[0].config.ListenAddress, grpc.WithPerRPCCredentials(apiconvert.Token(c.tokens[name])),
		grpc.WithTransportCredentials(credentials.NewTLS(requireValue(security.LoadClientTLS(c.certsDirectory, "")))), grpc.WithStaticConnWindowSize(1<<20)))
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// dialClient presents the certificate, which the named token overrides.
func (c *sharedCluster) dialClient(name string) *client.Client {
	dialed := requireValue(client.Dial(newContext(c.t), client.Config{
		Addresses: []string{c.nodes[0].config.ListenAddress}, TLS: requireValue(security.LoadClientTLS(c.certsDirectory, "billing")), Token: c.tokens[name],
		Timeout: testTimeout,
	}))
	c.t.Cleanup(dialed.Close)
	return dialed
}

// expectStatus sends "PATH" as a GET, and "PATH BODY" as a POST. Only admin may receive a secret.
func (c *sharedCluster) expectStatus(name string, expected int, requests ...string) (lastBody string) {
	c.t.Helper()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: requireValue(security.LoadClientTLS(c.certsDirectory, ""))}}
	defer httpClient.CloseIdleConnections()
	callHTTP := func(path, body string) (int, string) {
		method := http.MethodGet
		if body != "" {
			method = http.MethodPost
		}
		request := requireValue(http.NewRequestWithContext(c.t.Context(), method, "https://"+c.nodes[0].config.HTTPAddress+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+c.tokens[name])
		response, err := httpClient.Do(request)
		testkit.RequireNoError(c.t, err)
		defer response.Body.Close()
		return response.StatusCode, string(requireValue(io.ReadAll(response.Body)))
	}
	for _, text := range requests {
		var status int
		path, body, _ := strings.Cut(text, " ")
		status, lastBody = awaitHTTPResult(callHTTP, path, body, expected, "")
		// The other alternatives are the three alignments of the word in base64.
		hasSecret := regexp.MustCompile("secret|c2VjcmV0|NlY3Jld|zZWNyZX").MatchString(lastBody)
		if status != expected || hasSecret && name != "admin" {
			c.t.Errorf("%s as %s: status %d with %s, expected %d", text, name, status, lastBody, expected)
		}
	}
	return lastBody
}

func (c *sharedCluster) expectLogLines(expectedCount int, pattern string) {
	c.t.Helper()
	if lines := regexp.MustCompile(pattern).FindAll(requireValue(os.ReadFile(c.logPath)), -1); len(lines) != expectedCount {
		c.t.Errorf("%d lines of the log match %q, expected %d", len(lines), pattern, expectedCount)
	}
}

// fillKeys sets the keys and prefixes in message to one of another team, and gives each list one element.
func fillKeys(message protoreflect.Message) {
	for i := range message.Descriptor().Fields().Len() {
		field, key := message.Descriptor().Fields().Get(i), protoreflect.ValueOfBytes([]byte("orders/1"))
		switch isBytes := field.Kind() == protoreflect.BytesKind; {
		case isBytes && field.IsList():
			message.Mutable(field).List().Append(key)
		case isBytes && field.Name() != "start" && field.Name() != "end":
			message.Set(field, key)
		case field.Name() == "get_topology": // It has no key, and would replace the call in its oneof that has one.
		case field.Message() == nil || field.IsMap() || field.Message().FullName().Parent() != "tidemark.v1":
		case field.IsList():
			fillKeys(message.Mutable(field).List().AppendMutable().Message())
		default:
			fillKeys(message.Mutable(field).Message())
		}
	}
}

func TestEveryGRPCMethodAppliesThePrefixes(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	keyless := []protoreflect.Name{"GetTopology", "GetClusterStatus", "GetNodeStatus", "ListSettings"}
	// ReleaseHold is denied, because the ID zero belongs to the cluster. TestGoClientWorksWithinItsPrefixes releases a client's hold.
	for name, permitted := range map[string][]protoreflect.Name{
		"monitor": keyless, "billing": append(slices.Clip(keyless), "ListRanges", "CreateHold", "RenewHold"),
	} {
		connection := c.dialGRPC(name)
		for file := range protoregistry.GlobalFiles.RangeFiles {
			for i := 0; strings.HasPrefix(string(file.Package()), "tidemark.") && i < file.Services().Len(); i++ {
				for j := range file.Services().Get(i).Methods().Len() {
					method := file.Services().Get(i).Methods().Get(j)
					outcome := callWithForeignKeys(ctx, connection, method)
					isDenied := strings.Contains(outcome, "permission_denied") || strings.Contains(outcome, "unknown service")
					if isDenied == slices.Contains(permitted, method.Name()) || strings.Contains(outcome, "secret") {
						t.Errorf("%s as %s returned %s", method.FullName(), name, outcome)
					}
				}
			}
		}
	}
}

func callWithForeignKeys(ctx context.Context, connection *grpc.ClientConn, method protoreflect.MethodDescriptor) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, response := dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output())
	fillKeys(request)
	stream := requireValue(connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())))
	_ = stream.SendMsg(request) // RecvMsg returns the stream's status.
	err := stream.RecvMsg(response)
	return fmt.Sprint(response, err)
}

func TestPrefixesApplyToHTTPAndItsRelay(t *testing.T) {
	c := startSharedCluster(t, 3)
	for id := 1; id <= 3; id++ {
		relay := fmt.Sprintf("/v1/nodes/%d/", id)
		c.expectStatus("billing", http.StatusOK, relay+"get?key=billing/1", relay+"status", relay+"status/key?key=billing/1")
		c.expectStatus("billing", http.StatusForbidden, relay+"get?key=orders/1", relay+"status/key?key=orders/1")
		c.expectStatus("monitor", http.StatusOK, relay+"status")
		c.expectStatus("monitor", http.StatusForbidden, relay+"get?key=orders/1")
	}
	c.expectStatus("monitor", http.StatusOK, "/metrics", "/v1/status", "/v1/status/node", "/v1/status/settings")
	c.expectStatus("monitor", http.StatusForbidden, "/v1/get?key=orders/1", "/v1/aggregate", "/v1/ranges", "/v1/status/key?key=a", "/v1/admin/top")
	c.expectStatus("billing", http.StatusOK, `/v1/put {"key":"billing/1","value":"1"}`, "/v1/get?key=billing/1", "/v1/scan?prefix=billing/",
		"/v1/aggregate?prefix=billing/", "/v1/ranges", "/v1/ranges?key=orders/1", "/v1/ranges?key=zz", "/v1/status", "/v1/status/node")
	c.expectStatus("billing", http.StatusForbidden, `/v1/delete {"key":"orders/1"}`, "/v1/get?key=orders/1", "/v1/scan?start=billing/",
		`/v1/increment {"key":"orders/2","delta":1}`, `/v1/delete-range {"all":true}`, "/v1/aggregate?start=billing/",
		`/v1/commit {"writes":[{"key":"billing/1","value":""}],"checks":[{"key":"orders/1","if_timestamp":"0"}]}`)
	page := requireValue(c.dialClient("admin").ScanPage(newContext(t), client.ScanRequest{Limit: 1}, client.ReadOptions{}))
	c.expectStatus("billing", http.StatusForbidden, "/v1/scan?prefix=billing/&cursor="+page.Cursor)
	c.expectStatus("billing", http.StatusForbidden, "/v1/scan?cursor="+page.Cursor)

	c.expectStatus("admin", http.StatusOK, `/v1/admin/split {"key":"m"}`)
	c.expectLogLines(1, `administrative action.* identity=admin .*SetLeasePreference .*us-east.* outcome=ok`)
	c.expectLogLines(1, `administrative action.* identity=admin .*/v1/admin/split.*key.* outcome=200`)
	c.expectLogLines(1, `request denied.* identity=billing .*orders/2`)
}

func TestGoClientWorksWithinItsPrefixes(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	administrator := tidemarkv1.NewAdminClient(c.dialGRPC("admin"))
	for round, token := range []string{"billing", "none"} {
		billing := c.dialClient(token)
		commit := client.CommitRequest{Writes: []client.CommitWrite{{Key: []byte("billing/1")}, {Key: []byte("billing/9")}, {Key: []byte("tax/1")}}}
		requireValue(billing.Commit(ctx, commit))
		// The client learns of the split from a reply.
		requireValue(administrator.Split(ctx, &tidemarkv1.SplitRequest{Key: fmt.Append(nil, "billing/", 6+round)}))
		timestamp := requireValue(billing.Commit(ctx, commit))
		page := requireValue(billing.ScanPage(ctx, client.ScanRequest{Prefix: []byte("billing/"), Limit: 1}, client.ReadOptions{}))
		if body := c.expectStatus("billing", http.StatusOK, "/v1/scan?cursor="+page.Cursor); !strings.Contains(body, "billing/9") {
			t.Errorf("the second page is %s, expected billing/9", body)
		}
		requireValue(billing.DeleteRange(ctx, client.DeleteRangeRequest{Prefix: []byte("billing/")}))
		if page = requireValue(billing.ScanPage(ctx, client.ScanRequest{Prefix: []byte("billing/")}, client.ReadOptions{})); len(page.Items) > 0 {
			t.Errorf("%d rows remain after the deletion", len(page.Items))
		}
		for _, key := range []string{"a", "orders/1", "zz"} {
			_, err := billing.Get(ctx, []byte(key), client.ReadOptions{})
			expectCode(t, err, meta.CodePermissionDenied, "outside the prefixes of billing")
		}
		for _, listed := range requireValue(billing.ListRanges(ctx, nil, 100)) {
			if strings.Contains(string(listed.Start)+string(listed.End), "secret") {
				t.Errorf("a listed range is [%q, %q)", listed.Start, listed.End)
			}
		}
		hold := requireValue(billing.HoldHistory(ctx, timestamp))
		var holds []*tidemarkv1.Hold
		testkit.WaitUntil(t, testTimeout, "the holds of attempts that timed out have expired", func() bool {
			holds = requireValue(administrator.ListHolds(ctx, nil)).GetHolds()
			return len(holds) <= 1
		})
		if len(holds) != 1 || holds[0].GetLabel() != "billing: " {
			t.Errorf("the holds are %v, expected one of billing", holds)
		}
		testkit.RequireNoError(t, hold.Release(ctx))
	}

	stale := &tidemarkv1.ReadOptions{Time: &tidemarkv1.ReadOptions_MinTimestamp{MinTimestamp: 1}}
	for _, key := range []string{"billing/1", "b"} { // Both are in one range, so the second get could be served inline.
		_, err := tidemarkv1.NewKVClient(c.dialGRPC("billing")).Get(ctx, &tidemarkv1.GetRequest{Keys: [][]byte{[]byte(key)}, Options: stale})
		if (err == nil) != (key == "billing/1") {
			t.Errorf("the get of %s returned %v", key, err)
		}
	}
	pipeline := openPipeline(ctx, t, c.dialGRPC("billing"))
	pipeline.sendCalls(newGetEachCall(1, nil, "orders/1", "tax/1"))
	if replies := pipeline.receiveReplies(2); replies[1].GetError().GetCode() != "permission_denied" || len(replies[2].GetGet().GetItems()) != 1 {
		t.Errorf("the replies are %v, expected a denial and a row", replies)
	}
}

func TestInterfacesShareARate(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	c.expectStatus("throttled", http.StatusOK, "/v1/get?key=a"+strings.Repeat("&key=a", 500))
	c.expectStatus("throttled", http.StatusTooManyRequests, "/v1/get?key=a")
	_, err := tidemarkv1.NewKVClient(c.dialGRPC("throttled")).Get(ctx, &tidemarkv1.GetRequest{Keys: [][]byte{{'a'}}})
	expectCode(t, err, meta.CodeOverloaded, "exceeded its rate")
	_, err = c.dialClient("throttled").Get(ctx, []byte("a"), client.ReadOptions{})
	expectCode(t, err, meta.CodeOverloaded, "exceeded its rate")
	_, err = c.dialClient("throttled").Commit(ctx, client.CommitRequest{Writes: []client.CommitWrite{{Key: []byte("a")}, {Key: []byte("z")}}})
	expectCode(t, err, meta.CodeOverloaded, "exceeded its rate")
	c.expectStatus("billing", http.StatusOK, "/v1/get?key=billing/1")
}

func TestTopNamesTheBusiestKeyRangeAndClient(t *testing.T) {
	c, ctx := startSharedCluster(t, 3), newContext(t)
	administrator, billing := tidemarkv1.NewAdminClient(c.dialGRPC("admin")), c.dialClient("billing")
	for dimension, expected := range map[string]string{"key": "billing/7", "range": "billing/5", "client": "billing@127.0.0.1"} {
		// The rates cover only the last seconds, so the load continues until a report includes it.
		testkit.WaitUntil(t, testTimeout, "the top by "+dimension+" has reads and writes of "+expected+" first", func() bool {
			for range 5 {
				requireValue(billing.Put(ctx, []byte("billing/7"), nil, client.WriteOptions{}))
				c.expectStatus("billing", http.StatusOK, "/v1/nodes/1/get?key=billing/7", "/v1/nodes/2/get?key=billing/7")
			}
			response := requireValue(administrator.GetTop(ctx, &tidemarkv1.GetTopRequest{By: dimension}))
			if strings.Contains(response.String(), "127.0.0.1@") {
				t.Fatalf("a node counts as a client in %v", response)
			}
			if len(response.GetEntries()) == 0 {
				return false
			}
			first := response.GetEntries()[0]
			return string(first.GetKey())+string(first.GetRange().GetStart())+first.GetClient() == expected && first.GetReadsPerSecond() > 0 && first.GetWritesPerSecond() > 0
		})
	}
	c.expectStatus("admin", http.StatusOK, "/v1/admin/top?by=range&limit=1")
	c.expectStatus("admin", http.StatusBadRequest, "/v1/admin/top?by=node", "/v1/admin/top?limit=0", "/v1/admin/top?limit=201")
}

func TestDeleteRangeBeyondThePrefixesDeletesNothing(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	billing, key := c.dialClient("billing"), []byte("billing/1")
	requireValue(billing.Put(ctx, key, nil, client.WriteOptions{}))
	for _, request := range []client.DeleteRangeRequest{{Start: []byte("billing/")}, {Start: []byte("billing/"), End: []byte("tax0")}, {IsAll: true}} {
		_, err := billing.DeleteRange(ctx, request)
		expectCode(t, err, meta.CodePermissionDenied, "prefixes of billing")
		if !requireValue(billing.Get(ctx, key, client.ReadOptions{})).IsFound {
			t.Fatalf("the denied request %+v has deleted %s", request, key)
		}
	}
}

// After a failed commit, the client probes its ranges, whose spans exceed the prefixes.
func TestCommitsWithinThePrefixesResumeAfterAFailure(t *testing.T) {
	testkit.SkipInQuickRun(t)
	c := startSharedCluster(t, 1)
	billing := c.dialClient("billing")
	commit := client.CommitRequest{Writes: []client.CommitWrite{{Key: []byte("billing/1")}, {Key: []byte("tax/1")}}}
	requireValue(billing.Commit(newContext(t), commit))
	c.expectStatus("admin", http.StatusOK, `/v1/faults {"disk_stall": true}`)
	if _, err := billing.Commit(router.WithTimeout(t.Context(), 3*time.Second), commit); err == nil {
		t.Error("a commit has succeeded on a stalled disk")
	}
	c.expectStatus("admin", http.StatusOK, "/v1/faults {}")
	_, err := billing.Commit(newContext(t), commit)
	testkit.RequireNoError(t, err)
}
