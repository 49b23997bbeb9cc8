package rpcclient

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const confirmationPollInterval = 100 * time.Millisecond

// WaitForConfirmedClock returns once no apiconvert.PossiblePause of the node affects a read with staleness.
// If isBound, the read must subtract reduction from staleness. If the wait times out, response is the node's first one.
func (c *Client) WaitForConfirmedClock(
	ctx context.Context, staleness time.Duration, isBound bool,
) (response *tidemarkv1.GetTopologyResponse, reduction time.Duration, err error) {
	response, err = c.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
	first, pause := response, apiconvert.FindPossiblePause(response.GetTopology(), hlc.Timestamp(time.Now().UnixNano()))
	if isBound {
		reduction = pause.GetBoundReduction(staleness, hlc.Timestamp(response.GetTopology().GetAgeExpiration()))
	}
	for err == nil && pause.CanExceedTolerance(staleness, reduction, hlc.Timestamp(response.GetTopology().GetAgeExpiration())) {
		if retry.SleepFor(ctx, confirmationPollInterval) == nil {
			response, err = c.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
		}
		if ctx.Err() != nil {
			return first, 0, meta.NewError(meta.CodeUnavailable, "staleness %s cannot be measured: the node's time is behind this machine's, as after a pause, "+
				"and the system group has not confirmed its time; correct the wrong clock, or use a longer --max-staleness or --min-timestamp", staleness)
		}
	}
	return response, reduction, err
}
