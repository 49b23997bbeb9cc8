package bulk

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// TopologyFetcher is the part of client.Client that WriteInOneGeneration uses.
type TopologyFetcher interface {
	FetchTopology(ctx context.Context) (*tidemarkv1.Topology, error)
}

// WriteInOneGeneration calls writeRows, and fails if a recovery may have given up some of its acknowledged writes meanwhile.
// The answer of any one node suffices, because a recovery suspends all survivors before one starts in the new generation.
func WriteInOneGeneration(ctx context.Context, cluster TopologyFetcher, writeRows func() error) error {
	startGeneration, err := fetchGeneration(ctx, cluster)
	if err != nil {
		return err
	}
	if err := writeRows(); err != nil {
		return err
	}
	endGeneration, err := fetchGeneration(ctx, cluster)
	if err == nil && endGeneration != startGeneration {
		return fmt.Errorf("a recovery has replaced cluster generation %d with %d, and may have given up any of the written rows", startGeneration, endGeneration)
	}
	return err
}

func fetchGeneration(ctx context.Context, cluster TopologyFetcher) (uint32, error) {
	var topology *tidemarkv1.Topology
	err := retry.RepeatAttempt(ctx, isTransient, func() (err error) {
		topology, err = cluster.FetchTopology(ctx)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("fetching the cluster generation: %w", err)
	}
	return topology.GetGeneration(), nil
}
