package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// surveyTimeout is the time without a message after which a node counts as unreachable. It answers from memory.
	surveyTimeout = 5 * time.Second
	// maxListedItems bounds each list in an error message.
	maxListedItems = 20
)

// surveyedNode is what the node at one address has said about itself.
type surveyedNode struct {
	address    string
	connection *rpcclient.Client
	topology   *tidemarkv1.Topology
	replicas   []coverage.Replica
	err        error
	// answeredAt is when topology arrived. isLive is true if the system group answered the node's heartbeats then.
	answeredAt time.Time
	isLive     bool
	// possiblePause adds to an age on the node's clock. If isClockUnconfirmed, that clock measures none, but the replicas are valid.
	possiblePause      time.Duration
	isClockUnconfirmed bool
	// hasFailedRead is true from a failed read until one succeeds.
	hasFailedRead atomic.Bool
}

// survey holds the replicas of a span, as the reachable nodes list them. It does not use the system group.
type survey struct {
	nodes map[meta.NodeID]*surveyedNode
	// records has every node that some topology lists.
	records map[meta.NodeID]*tidemarkv1.Node
	// asked has every address that was tried.
	asked map[string]*surveyedNode
}

// surveyNodes asks the node at first.Address, and every node that an answering node knows of, because any topology may be outdated.
// The caller closes the result.
func surveyNodes(ctx context.Context, first rpcclient.Config, clusterID string, span meta.Span, maxStaleness time.Duration) *survey {
	s := &survey{nodes: map[meta.NodeID]*surveyedNode{}, records: map[meta.NodeID]*tidemarkv1.Node{}, asked: map[string]*surveyedNode{}}
	answers, pendingCount := make(chan *surveyedNode), 0
	askNode := func(address string) {
		if s.asked[address] == nil {
			node, config := &surveyedNode{address: address}, first
			s.asked[address], config.Address = node, address
			pendingCount++
			go func() {
				node.err = node.listReplicas(ctx, config, clusterID, span, maxStaleness)
				answers <- node
			}()
		}
	}
	askNode(first.Address)
	for ; pendingCount > 0; pendingCount-- {
		node := <-answers
		if nodeID := meta.NodeID(node.topology.GetNodeId()); node.err == nil && s.nodes[nodeID] == nil {
			s.nodes[nodeID] = node
		}
		for _, record := range node.topology.GetNodes() {
			if nodeID := meta.NodeID(record.GetId()); !isRemoved(s.records[nodeID]) {
				s.records[nodeID] = record
			}
			if !isRemoved(record) {
				askNode(record.GetAddress())
			}
		}
	}
	// A node that the cluster has given up may hold writes that the cluster has lost.
	maps.DeleteFunc(s.nodes, func(nodeID meta.NodeID, _ *surveyedNode) bool { return isRemoved(s.records[nodeID]) })
	return s
}

func isRemoved(record *tidemarkv1.Node) bool {
	return record.GetMembership() == tidemarkv1.Membership_MEMBERSHIP_REMOVED
}

func (n *surveyedNode) listReplicas(ctx context.Context, config rpcclient.Config, clusterID string, span meta.Span, maxStaleness time.Duration) (err error) {
	if n.connection, err = rpcclient.New(config); err != nil {
		return err
	}
	topologyContext, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	response, possiblePause, err := n.connection.WaitForConfirmedClock(topologyContext, maxStaleness, true)
	if response == nil {
		return err
	}
	n.possiblePause, n.isClockUnconfirmed = possiblePause, err != nil
	if actualID := response.GetTopology().GetClusterId(); actualID != clusterID {
		return fmt.Errorf("%s is in cluster %q, expected %q", n.address, actualID, clusterID)
	}
	n.topology, n.answeredAt, n.isLive = response.GetTopology(), time.Now(), !response.GetIsOutdated()
	for {
		page, err := n.connection.Directory.ListReplicas(ctx, &tidemarkv1.ListReplicasRequest{Start: span.Start, End: span.End})
		if err != nil || len(page.GetReplicas()) == 0 {
			return err
		}
		for _, replica := range page.GetReplicas() {
			n.replicas = append(n.replicas, coverage.Replica{
				NodeID: meta.NodeID(n.topology.GetNodeId()), Span: meta.Span{Start: replica.GetStart(), End: replica.GetEnd()},
				Closed: client.Timestamp(replica.GetClosedTimestamp()), Threshold: client.Timestamp(replica.GetOldestTimestamp()),
			})
			span.Start = replica.GetEnd()
		}
		if len(span.Start) == 0 || !span.EndsAfter(span.Start) {
			return nil
		}
	}
}

func (s *survey) closeConnections() {
	for _, node := range s.asked {
		if node.connection != nil {
			_ = node.connection.Close()
		}
	}
}

func (s *survey) listReplicas() (replicas []coverage.Replica) {
	for _, nodeID := range slices.Sorted(maps.Keys(s.nodes)) {
		replicas = append(replicas, s.nodes[nodeID].replicas...)
	}
	return replicas
}

// listUnreachableNodes returns the nodes of the cluster that have not listed their replicas, in ascending order.
func (s *survey) listUnreachableNodes() []meta.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.records)), func(nodeID meta.NodeID) bool {
		return s.nodes[nodeID] != nil || isRemoved(s.records[nodeID])
	})
}

// describeUnreachableNodes returns one line per node, each after a line break.
func (s *survey) describeUnreachableNodes() string {
	return formatList(s.listUnreachableNodes(), func(nodeID meta.NodeID) string {
		record := s.records[nodeID]
		cause := cmp.Or(s.asked[record.GetAddress()].err, fmt.Errorf("another node listens at %s", record.GetAddress()))
		return fmt.Sprintf("node %d in %s: %v", nodeID, record.GetRegion(), cause)
	})
}

// formatList returns one indented line for each of the first items, each after a line break.
func formatList[T any](items []T, formatItem func(T) string) string {
	var text strings.Builder
	for _, item := range items[:min(len(items), maxListedItems)] {
		text.WriteString("\n  " + formatItem(item))
	}
	if len(items) > maxListedItems {
		fmt.Fprintf(&text, "\n  and %d more", len(items)-maxListedItems)
	}
	return text.String()
}
