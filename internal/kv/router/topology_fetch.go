package router

import (
	"context"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// FetchTopology implements client.Client.FetchTopology.
func (c *Client) FetchTopology(ctx context.Context) (*tidemarkv1.Topology, error) {
	callCtx, cancel := c.applyTimeout(ctx)
	defer cancel()
	response, err := callNearest(callCtx, &c.directory, c.directory.appendOtherNodes(c.directory.listTargets()), requestTopology)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return response.GetTopology(), nil
}
