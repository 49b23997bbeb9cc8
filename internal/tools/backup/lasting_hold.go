package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// holdRenewalInterval is well below the minimum of the setting backup_hold.
const holdRenewalInterval = 10 * time.Second

type lastingHold struct {
	id           uint64
	stopRenewing func()
}

// computeDigest identifies the options of a command in a hold's label, whose size is limited.
func computeDigest(values ...any) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x", values))
	return binary.BigEndian.Uint64(digest[:])
}

// maintainLastingHold keeps the history from timestamp on, for a repeat of the command after its failure. It continues
// the hold of an earlier attempt with options.Label. The hold lasts until releaseHolds, or for options.MinTTL after stopRenewing or the end of the process.
func (c *Cluster) maintainLastingHold(ctx context.Context, timestamp hlc.Timestamp, options router.HoldOptions) (lastingHold, error) {
	ttl := options.MinTTL
	id, err := c.acquireLastingHold(ctx, timestamp, options)
	if err != nil {
		return lastingHold{}, err
	}
	renewalCtx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for retry.SleepFor(renewalCtx, holdRenewalInterval) == nil {
			_ = c.renewHold(renewalCtx, id, ttl) // A released hold stays released.
		}
	})
	return lastingHold{id, func() {
		cancel()
		renewals.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = c.renewHold(ctx, id, ttl) // After an error, ttl counts from the previous renewal.
	}}, nil
}

func (c *Cluster) acquireLastingHold(ctx context.Context, timestamp hlc.Timestamp, options router.HoldOptions) (holdID uint64, _ error) {
	holds, err := c.listHolds(ctx, options.Label)
	if err != nil {
		return 0, err
	}
	for _, hold := range holds {
		if hold.GetTimestamp() == int64(timestamp) && (options.AllowsPartial || !hold.GetIsPartial()) {
			if err := c.renewHold(ctx, hold.GetId(), options.MinTTL); !errors.Is(err, router.ErrConditionFailed) {
				return hold.GetId(), err
			}
		}
	}
	return c.createLastingHold(ctx, timestamp, options)
}

func (c *Cluster) renewHold(ctx context.Context, id uint64, ttl time.Duration) error {
	_, err := callAnyNode(ctx, c, func(ctx context.Context, node *rpcclient.Client) (*tidemarkv1.RenewHoldResponse, error) {
		return node.Directory.RenewHold(ctx, &tidemarkv1.RenewHoldRequest{HoldId: id, Ttl: durationpb.New(ttl)})
	})
	return err
}
