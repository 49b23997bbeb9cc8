package faultsuite

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// activity is an administrative operation that repeats in the background. Faults may make it fail.
type activity struct {
	stop func()
	// count is the number of successes.
	count atomic.Int64
}

func (s *session) startActivity(interval time.Duration, operation func(ctx context.Context, random *rand.Rand, gateway *process, key []byte) error) *activity {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	started := &activity{}
	started.stop = s.startRepeating(interval, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if nodes := s.listRunning(); len(nodes) > 0 &&
			operation(ctx, random, drawElement(random, nodes), getSampleKey(random.IntN(s.config.Scale.KeyCount))) == nil {
			started.count.Add(1)
		}
	})
	return started
}

func (s *session) startTransfers(interval time.Duration) *activity {
	return s.startActivity(interval, func(ctx context.Context, random *rand.Rand, gateway *process, key []byte) error {
		connection, err := dialNode(ctx, gateway)
		if err != nil {
			return err
		}
		defer connection.Close()
		ranges, err := connection.ListRanges(ctx, key, 1)
		if err != nil {
			return err
		}
		// The offset from the leaseholder is never zero, so each success is a transfer.
		voters := ranges[0].Replicas
		target := voters[(slices.Index(voters, ranges[0].Leaseholder)+1+random.IntN(replicationFactor-1))%len(voters)]
		_, err = callNode(ctx, gateway, (*rpcclient.Client).TransferLease, &tidemarkv1.TransferLeaseRequest{Key: key, NodeId: uint32(target)})
		return err
	})
}

func (s *session) startSplits(interval time.Duration) *activity {
	return s.startActivity(interval, func(ctx context.Context, _ *rand.Rand, gateway *process, key []byte) error {
		_, err := callNode(ctx, gateway, (*rpcclient.Client).Split, &tidemarkv1.SplitRequest{Key: key})
		return err
	})
}
