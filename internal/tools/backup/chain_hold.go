package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func (r Run) getHoldLabel() string { return backupstate.ChainHoldPrefix + r.ChainID }

func (c *Cluster) fetchHoldDuration(ctx context.Context) (time.Duration, error) {
	return c.fetchDurationSetting(ctx, settings.BackupHold.GetDefinition().Name)
}

func (c *Cluster) fetchDurationSetting(ctx context.Context, name string) (time.Duration, error) {
	response, err := callAnyNode(ctx, c, func(ctx context.Context, node *rpcclient.Client) (*tidemarkv1.ListSettingsResponse, error) {
		return node.ListSettings(ctx, &tidemarkv1.ListSettingsRequest{})
	})
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(response.GetSettings(), func(setting *tidemarkv1.Setting) bool { return setting.GetName() == name })
	if index < 0 {
		return 0, meta.NewError(meta.CodeConditionFailed, "the cluster has no setting %s", name)
	}
	return time.ParseDuration(response.GetSettings()[index].GetValue())
}

// createLastingHold adds a hold that outlasts the command.
func (c *Cluster) createLastingHold(ctx context.Context, timestamp hlc.Timestamp, options router.HoldOptions) (holdID uint64, _ error) {
	return callAnyNode(ctx, c, func(ctx context.Context, node *rpcclient.Client) (uint64, error) {
		created, err := node.Directory.CreateHold(ctx, &tidemarkv1.CreateHoldRequest{Timestamp: int64(timestamp), Label: options.Label, AllowPartial: options.AllowsPartial})
		if err != nil {
			return 0, err
		}
		id := created.GetHold().GetId()
		switch renewed, err := node.Directory.RenewHold(ctx, &tidemarkv1.RenewHoldRequest{HoldId: id, Ttl: durationpb.New(options.MinTTL)}); {
		case errors.Is(err, router.ErrConditionFailed):
			return 0, meta.NewError(meta.CodeUnavailable, "hold %d has expired before its first renewal", id)
		case renewed.GetHold().GetIsPartial() && !options.AllowsPartial:
			return 0, meta.NewError(meta.CodeHistoryCollected, "a replica may have collected the history at timestamp %s", timestamp)
		default:
			return id, err
		}
	})
}

func (c *Cluster) listHolds(ctx context.Context, labelPrefix string) ([]*tidemarkv1.Hold, error) {
	response, err := callAnyNode(ctx, c, func(ctx context.Context, node *rpcclient.Client) (*tidemarkv1.ListHoldsResponse, error) {
		return node.ListHolds(ctx, &tidemarkv1.ListHoldsRequest{})
	})
	return slices.DeleteFunc(response.GetHolds(), func(hold *tidemarkv1.Hold) bool { return !strings.HasPrefix(hold.GetLabel(), labelPrefix) }), err
}

// releaseHolds ends the holds with labelPrefix below limit, also those of interrupted commands.
func (c *Cluster) releaseHolds(ctx context.Context, labelPrefix string, limit hlc.Timestamp) error {
	holds, err := c.listHolds(ctx, labelPrefix)
	for _, hold := range holds {
		if err == nil && hold.GetTimestamp() < int64(limit) {
			err = c.releaseHold(ctx, hold.GetId())
		}
	}
	return err
}

func (c *Cluster) releaseHold(ctx context.Context, id uint64) error {
	_, err := callAnyNode(ctx, c, func(ctx context.Context, node *rpcclient.Client) (*tidemarkv1.ReleaseHoldResponse, error) {
		return node.Directory.ReleaseHold(ctx, &tidemarkv1.ReleaseHoldRequest{HoldId: id})
	})
	return err
}

// releaseRedundantHold follows a failed attempt to store the manifest of run, which may exist nevertheless. It releases the run's hold
// if that of an earlier such attempt keeps the same history for half as long, so that repeated failures do not reach the limit of holds.
func (c *Cluster) releaseRedundantHold(ctx context.Context, run Run, previousRunAt hlc.Timestamp) {
	holds, _ := c.listHolds(ctx, run.getHoldLabel()) // After an error, the hold expires.
	if slices.ContainsFunc(holds, func(hold *tidemarkv1.Hold) bool {
		return int64(previousRunAt) < hold.GetTimestamp() && hold.GetTimestamp() < int64(run.Timestamp) && hold.GetTtl().AsDuration() > run.HoldDuration/2
	}) {
		_ = c.releaseHold(ctx, run.HoldID)
	}
}
