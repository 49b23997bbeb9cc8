package dataservice_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type cancellationTest struct {
	*testing.T
	cluster *fakecluster.Cluster
	stream  v1.KV_PipelineClient
}

// runCancellationTest opens a pipeline whose node takes startDelay to start each call.
func runCancellationTest(t *testing.T, startDelay time.Duration, run func(cancellationTest)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(fakecluster.Config{IsInMemory: true, Regions: fakecluster.ThreeRegions})
		defer time.Sleep(time.Minute) // The goroutines of the cluster must end within the bubble.
		defer cluster.Close()
		pipelines := dataservice.NewPipelineServer(cluster.GetNode(2).GetGateway(), nil, nil, func(context.Context, string) (security.Caller, *meta.Error) {
			time.Sleep(startDelay)
			return dataservice.AuthorizeGateway("")
		})
		defer pipelines.StartDraining()
		stream, err := v1.NewKVClient(dataservice.DialPipelines(t, pipelines, func(conn net.Conn) net.Conn { return conn })).Pipeline(t.Context())
		testkit.RequireNoError(t, err)
		run(cancellationTest{t, cluster, stream})
	})
}

func (c cancellationTest) sendPut(id uint64, key string) {
	c.Helper()
	call := &v1.Call{Id: id, Request: &v1.Call_Put{Put: &v1.PutRequest{Key: []byte(key), Options: &v1.WriteOptions{RequestId: key}}}}
	testkit.RequireNoError(c, c.stream.Send(&v1.PipelineRequest{Calls: []*v1.Call{call}}))
}

func (c cancellationTest) sendCancellation(ids ...uint64) {
	c.Helper()
	testkit.RequireNoError(c, c.stream.Send(&v1.PipelineRequest{CanceledIds: ids}))
}

// expectVersionCounts receives one reply for each key first.
func (c cancellationTest) expectVersionCounts(expectedCounts map[string]int) {
	c.Helper()
	for replyCount := 0; replyCount < len(expectedCounts); {
		response, err := c.stream.Recv()
		testkit.RequireNoError(c, err)
		replyCount += len(response.GetReplies())
	}
	time.Sleep(router.DefaultTimeout)
	for key, expected := range expectedCounts {
		if count := c.cluster.CountVersions(key); count != expected {
			c.Errorf("key %q has %d versions, expected %d", key, count, expected)
		}
	}
}

func TestCanceledPipelineWriteDoesNotStartAfterAFailover(t *testing.T) {
	runCancellationTest(t, 0, func(test cancellationTest) {
		var hasLease atomic.Bool
		test.cluster.GetNode(1).InterceptWrites(func(_ *meta.Write, apply func() (router.Timestamp, *meta.Error)) (router.Timestamp, *meta.Error) {
			if !hasLease.Load() {
				return 0, meta.NewError(meta.CodeUnavailable, "the lease has not started")
			}
			return apply()
		})
		test.sendPut(1, "canceled")
		test.sendPut(300, "canceled, with a shared ID")
		test.sendPut(300, "canceled, with the same ID")
		test.sendPut(2, "not canceled")
		time.Sleep(time.Second)
		test.sendCancellation(7, 300, 1)
		test.sendPut(1, "reused ID")
		synctest.Wait()
		hasLease.Store(true)
		test.expectVersionCounts(map[string]int{
			"canceled": 0, "canceled, with a shared ID": 0, "canceled, with the same ID": 0, "not canceled": 1, "reused ID": 1,
		})
	})
}

// The cancellation has arrived when the first put could start, but the stream decodes it only after the second put.
func TestPipelineWriteWaitsForACancellationThatHasArrived(t *testing.T) {
	runCancellationTest(t, 100*time.Millisecond, func(test cancellationTest) {
		test.sendPut(1, "canceled")
		test.sendPut(2, "not canceled")
		test.sendCancellation(1)
		test.expectVersionCounts(map[string]int{"canceled": 0, "not canceled": 1})
	})
}
