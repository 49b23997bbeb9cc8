package router

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// joinCluster fetches the first topology, and completes the client's configuration from it.
func (c *Client) joinCluster(ctx context.Context) *Error {
	sentAt := c.time.ReadMonotonic()
	response, err := directory.CallAnyNode(ctx, c.directory, directory.RequestTopology)
	if err != nil {
		return err
	}
	topology := response.GetTopology()
	c.homeNodeID, c.replicaSeed = NodeID(topology.GetNodeId()), rand.Uint64()
	now := c.time.ReadMonotonic()
	c.clock.Synchronize(hlc.Sample{Reading: hlc.Reading{Time: Timestamp(topology.GetClock())}, SentAt: sentAt}, now)
	for _, record := range topology.GetNodes() {
		if NodeID(record.GetId()) == c.homeNodeID {
			c.config.Region = cmp.Or(c.config.Region, Region(record.GetRegion()))
		}
	}
	c.nodes.SetHome(c.homeNodeID, c.config.Region, nil)
	c.nodes.ApplyTopology(topology)
	// A lone connection to a system member saves the next request a handshake, but it has no simulated delay.
	home := c.nodes.FindNode(c.homeNodeID)
	if home == nil || !home.GetLocation().IsSystemMember || home.GetLocation().SimulatedRoundTrip > 0 || c.directory.CountConnections() > 1 {
		c.directory.CloseConnections()
	}
	return nil
}

// FetchTopology implements client.Client.FetchTopology.
func (c *Client) FetchTopology(ctx context.Context) (*tidemarkv1.Topology, error) {
	callCtx, cancel := c.applyTimeout(ctx)
	defer cancel()
	response, err := directory.CallAnyNode(callCtx, c.directory, directory.RequestTopology)
	if err != nil {
		return nil, AddContextError(ctx, err)
	}
	return response.GetTopology(), nil
}
