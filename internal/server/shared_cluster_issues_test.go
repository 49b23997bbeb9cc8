package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestOneReaderCannotTakeTheHoldsOfOthers(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	timestamp := requireValue(c.dialClient("admin").Put(ctx, []byte("orders/1"), nil, client.WriteOptions{}))
	directory, request := tidemarkv1.NewDirectoryClient(c.dialGRPC("billing")), &tidemarkv1.CreateHoldRequest{Timestamp: int64(timestamp)}
	var group errgroup.Group
	group.SetLimit(32)
	for index := range 2 * collection.MaxHoldCount {
		group.Go(func() error {
			response, err := directory.CreateHold(ctx, &tidemarkv1.CreateHoldRequest{Timestamp: int64(timestamp), Label: strconv.Itoa(index)})
			if err == nil {
				_, _ = directory.RenewHold(ctx, &tidemarkv1.RenewHoldRequest{HoldId: response.GetHold().GetId(), Ttl: durationpb.New(time.Hour)})
			} else if !strings.Contains(err.Error(), "which is the limit") {
				return nil
			}
			return err
		})
	}
	if group.Wait() == nil {
		t.Fatal("the reader has not reached the limit of holds")
	}
	for _, name := range []string{"admin", "throttled"} {
		if _, err := tidemarkv1.NewDirectoryClient(c.dialGRPC(name)).CreateHold(ctx, request); err != nil {
			t.Errorf("the hold of %s is refused: %v", name, err)
		}
	}
}

func TestKnownIssueHoldOfAReaderCoversTheKeysOfAllTeams(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	timestamp := requireValue(c.dialClient("admin").Put(ctx, []byte("orders/1"), nil, client.WriteOptions{}))
	requireValue(c.dialClient("billing").HoldHistory(ctx, timestamp))
	var violation error
	for _, hold := range requireValue(tidemarkv1.NewAdminClient(c.dialGRPC("admin")).ListHolds(ctx, &tidemarkv1.ListHoldsRequest{})).GetHolds() {
		if hold.GetTimestamp() == int64(timestamp) {
			violation = fmt.Errorf("an identity with prefixes has a hold without an interval: %v", hold)
		}
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestKnownIssueAbandonedCommitDelaysAnotherTeam(t *testing.T) {
	testkit.SkipIfShort(t)
	c, ctx := startSharedCluster(t, 1), newContext(t)
	database := c.dialClient("admin")
	topology := requireValue(tidemarkv1.NewDirectoryClient(c.dialGRPC("admin")).GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})).GetTopology()
	stream := requireValue(tls.Dial("tcp", c.nodes[0].config.ListenAddress, requireValue(security.LoadClientTLS(c.certsDirectory, "billing"))))
	defer stream.Close()
	reader := dataprotocol.NewFrameReader(stream, dataprotocol.MaxReplyFrameBytes)
	sendRequest := func(request []byte, expected dataprotocol.Kind) {
		requireValue(stream.Write(request))
		if frame := requireValue(reader.ReadFrame()); frame.Kind != expected {
			t.Fatalf("the reply has kind %d and body %q, expected kind %d", frame.Kind, frame.Body, expected)
		}
	}
	hello := dataprotocol.Hello{Versions: clusterversion.GetSupportedRange(), ClusterID: topology.GetClusterId(), NodeID: 1}
	sendRequest(hello.AppendTo([]byte(dataprotocol.Preamble)), dataprotocol.KindPong)
	ownKey, otherKey := []byte("billing/7"), []byte("cargo/1") // They share a range.
	testkit.SearchForKnownIssue(t, func() error {
		present := requireValue(database.Put(ctx, otherKey, nil, client.WriteOptions{}))
		expiration := present.Add(meta.MaxAttemptLifetime)
		sendRequest(dataprotocol.AppendStep(nil, 1, 0, &meta.StepRequest{Header: meta.Write{Key: ownKey, Expiration: expiration}, Step: meta.Step{
			Kind: meta.StepPrepare, ID: meta.PartID{Attempt: meta.AttemptID{Nonce: meta.Nonce(present), Expiration: expiration}},
			Part: meta.Transaction{Writes: []meta.Mutation{{Key: ownKey}}}, ExtraRecoveryDelay: meta.MaxExtraRecoveryDelay,
			Participants: []meta.Participant{{Anchor: ownKey, Voters: []meta.NodeID{1}}, {Anchor: []byte("tax/1"), Voters: []meta.NodeID{1}}},
		}}), dataprotocol.KindVote)
		startedAt := time.Now()
		requireValue(database.Get(ctx, otherKey, client.ReadOptions{}))
		if latency := time.Since(startedAt); latency > meta.MaxExtraRecoveryDelay {
			return fmt.Errorf("the strong get of another team's key took %v", latency)
		}
		return nil
	})
}

func TestLargestGetFitsInTheURL(t *testing.T) {
	testkit.SkipIfShort(t)
	c := startSharedCluster(t, 1)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: requireValue(security.LoadClientTLS(c.certsDirectory, "billing"))}}
	defer httpClient.CloseIdleConnections()
	key := "billing/" + strings.Repeat("k", meta.MaxKeyBytes-len("billing/"))
	query := strings.Repeat("&key="+url.QueryEscape(key), meta.MaxRequestBytes/len(key))[1:]
	request := requireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.nodes[0].config.HTTPAddress+"/v1/get?"+query, nil))
	response, err := httpClient.Do(request)
	testkit.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("the get returned %s: %.200s", response.Status, requireValue(io.ReadAll(response.Body)))
	}
}
