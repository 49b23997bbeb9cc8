package client_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/fakecluster"
	"github.com/tidemark-db/tidemark/internal/meta"
)

func TestPipelineHoldsOnlyItsOwnCalls(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	db := dialNode(t, cluster, 3)
	putKey(t, db, "connect", "")
	pipeline, results := db.NewPipeline(), make(chan error, 2)
	for round := range 3 {
		pipeline.WriteAsync(client.Write{Key: []byte("a")}, func(result client.WriteResult) { results <- result.Err })
		pipeline.GetAsync([]byte("a"), stale, func(_ client.GetResult, err error) { results <- err })
		putKey(t, db, "b", "")
		expectEqual(t, "versions before Flush", cluster.CountVersions("a"), round)
		pipeline.Flush()
		expectEqual(t, "results", [2]error{<-results, <-results}, [2]error{})
	}
}

// The batch is larger than the socket's buffer, so Flush writes a part and leaves the rest.
func TestFlushDoesNotBlockOnAFullSocket(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	db := dialNode(t, cluster, 3)
	putKey(t, db, "connect", "")
	cluster.GetNode(1).SetPaused(true)
	pipeline, results := db.NewPipeline(), make(chan error, 24)
	for i := range cap(results) {
		write := client.Write{Key: []byte(formatKey(i)), Value: make([]byte, meta.MaxValueBytes)}
		pipeline.WriteAsync(write, func(result client.WriteResult) { results <- result.Err })
		if i%12 == 11 {
			pipeline.Flush()
		}
	}
	cluster.GetNode(1).SetPaused(false)
	for range cap(results) {
		expectEqual(t, "error", <-results, nil)
	}
}
