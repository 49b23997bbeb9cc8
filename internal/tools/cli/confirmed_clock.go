package cli

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const confirmationPollInterval = 100 * time.Millisecond

// waitForConfirmedClock returns once no apiconvert.PossiblePause of node affects a read with staleness.
// If isBound, the read must subtract reduction from staleness.
func waitForConfirmedClock(ctx context.Context, node *rpcclient.Client, staleness time.Duration, isBound bool) (reduction time.Duration, err error) {
	response, err := node.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
	pause := apiconvert.FindPossiblePause(response.GetTopology(), hlc.Timestamp(time.Now().UnixNano()))
	if isBound {
		reduction = pause.GetBoundReduction(staleness, hlc.Timestamp(response.GetTopology().GetAgeExpiration()))
	}
	for err == nil && pause.CanExceedTolerance(staleness, reduction, hlc.Timestamp(response.GetTopology().GetAgeExpiration())) {
		if retry.SleepFor(ctx, confirmationPollInterval) == nil {
			response, err = node.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
		}
		if ctx.Err() != nil {
			return 0, meta.NewError(meta.CodeUnavailable, "staleness %s cannot be measured: the node's time is behind this machine's, as after a pause, "+
				"and the system group has not confirmed its time; correct the wrong clock, or use a longer --max-staleness or --min-timestamp", staleness)
		}
	}
	return reduction, err
}
