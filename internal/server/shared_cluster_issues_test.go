package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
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

func TestKnownIssueOneReaderTakesEveryHold(t *testing.T) {
	c, ctx := startSharedCluster(t, 1), newContext(t)
	timestamp := requireValue(c.dialClient("admin").Put(ctx, []byte("orders/1"), nil, client.WriteOptions{}))
	directory, request := tidemarkv1.NewDirectoryClient(c.dialGRPC("billing")), &tidemarkv1.CreateHoldRequest{Timestamp: int64(timestamp)}
	testkit.SearchForKnownIssue(t, func() error {
		var group errgroup.Group
		group.SetLimit(32)
		for range collection.MaxHoldCount {
			group.Go(func() error {
				response, err := directory.CreateHold(ctx, request)
				if err == nil {
					_, err = directory.RenewHold(ctx, &tidemarkv1.RenewHoldRequest{HoldId: response.GetHold().GetId(), Ttl: durationpb.New(time.Hour)})
				}
				return err
			})
		}
		t.Logf("the reader's first error is %v", group.Wait())
		if _, err := tidemarkv1.NewDirectoryClient(c.dialGRPC("admin")).CreateHold(ctx, request); strings.Contains(fmt.Sprint(err), "which is the limit") {
			return err
		}
		return nil
	})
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

func TestKnownIssueLargestGetExceedsTheURLLimit(t *testing.T) {
	testkit.SkipIfShort(t)
	c := startSharedCluster(t, 1)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: requireValue(security.LoadClientTLS(c.certsDirectory, "billing"))}}
	defer httpClient.CloseIdleConnections()
	key := "billing/" + strings.Repeat("k", meta.MaxKeyBytes-len("billing/"))
	query := strings.Repeat("&key="+url.QueryEscape(key), meta.MaxRequestBytes/len(key))[1:]
	request := requireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.nodes[0].config.HTTPAddress+"/v1/get?"+query, nil))
	response, err := httpClient.Do(request)
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusRequestHeaderFieldsTooLarge {
			err = errors.New(response.Status)
		}
	}
	testkit.RequireKnownIssue(t, err)
}
