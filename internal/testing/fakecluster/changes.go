package fakecluster

import (
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// WatchHandler plays a node's Changes.Watch. A node has no feed, so its gateway serves only the start of a watch.
type WatchHandler func(*tidemarkv1.WatchRequest, tidemarkv1.Changes_WatchServer) error

// HandleWatches sets the handler of the node's later watches.
func (n *Node) HandleWatches(handle WatchHandler) { n.watchHandler.Store(&handle) }

type changesService struct {
	tidemarkv1.UnimplementedChangesServer
	node *Node
}

func (s changesService) Watch(request *tidemarkv1.WatchRequest, stream tidemarkv1.Changes_WatchServer) error {
	return (*s.node.watchHandler.Load())(request, stream)
}
