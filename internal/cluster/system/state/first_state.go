package state

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// NewInitial leaves the directory empty: decoding a snapshot fills it from the initial ranges.
func NewInitial(request system.InitRequest) (*State, error) {
	s := newState()
	// A log that starts after index 0 makes every new member begin with a snapshot.
	s.clusterID, s.AppliedIndex, s.AppliedTerm = request.ClusterID, 1, 1
	for _, identity := range request.Nodes {
		if err := identity.ValidateFields(); err != nil {
			return nil, err
		}
		if other := s.FindStore(identity.StoreID); other != nil {
			return nil, fmt.Errorf("the nodes at %q and %q have the same store ID %x", other.Identity.Address, identity.Address, identity.StoreID)
		}
		s.addNode(identity)
	}
	first := s.GetNode(request.FirstMember)
	if first == nil {
		return nil, fmt.Errorf("FirstMember is %d, expected 1 to %d", request.FirstMember, len(s.Nodes))
	}
	s.SetMembers(&raftpb.ConfState{Voters: []uint64{uint64(NewMemberID(first.ID, s.ViewVersion))}})
	ranges, err := placement.PlaceRanges(s.GetView().Nodes, request.SplitKeys)
	if err != nil {
		return nil, err
	}
	for _, info := range ranges {
		s.initialRanges.addRange(info)
	}
	s.NextRangeID = meta.RangeID(len(ranges) + 1)
	return s, nil
}

// BuildJoinResult returns what a node that has joined needs to start.
func (s *State) BuildJoinResult(nodeID meta.NodeID) system.JoinResult {
	return system.JoinResult{ClusterID: s.clusterID, NodeID: nodeID, View: s.GetView(), EncodedRanges: s.initialRanges.encodeForNode(nodeID)}
}

// CountInitialRanges returns zero once every initial node has started, is dead or has been removed.
func (s *State) CountInitialRanges() int { return s.initialRanges.countRanges() }
