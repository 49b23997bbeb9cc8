package state

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// State is the replicated state machine.
type State struct {
	AppliedIndex, AppliedTerm uint64

	clusterID   string
	ViewVersion system.ViewVersion
	Nodes       []*Node // nodes[i].id is i+1
	NextRangeID meta.RangeID
	Preferences []placement.LeasePreference // ascending by prefix; replaced, never modified
	Collection  collection.State
	// ReadOnlyRegions is in ascending order.
	ReadOnlyRegions []meta.Region
	Backup          backupstate.State
	Restarts        hlc.Restarts
	// previousStepID is at or above the step before the last one of restarts, which omits it if both have the same MinStalenessTimestamp.
	// A snapshot lacks it, so members can differ, and only the leader's proposals may depend on it.
	previousStepID hlc.StepID
	ClockStep      clustertime.StepState
	// ExplicitSettings has the values that an operator has set.
	ExplicitSettings settings.Values
	// ActiveVersion is the highest cluster version that was finalized.
	ActiveVersion clusterversion.Version
	nextVersion   nextVersionState
	// initialRanges is emptied once no node needs it.
	initialRanges initialRanges

	Directory *directory.Directory
	Counts    *directory.Counts
	// directoryChanges holds the entries that changed since the last TakeDirectoryChanges.
	directoryChanges []meta.RangeInfo
}

func newState() *State {
	return &State{ActiveVersion: clusterversion.First, Directory: directory.New(), Counts: directory.NewCounts()}
}

// GetNode returns nil for an unknown node.
func (s *State) GetNode(nodeID meta.NodeID) *Node {
	if nodeID == 0 || int(nodeID) > len(s.Nodes) {
		return nil
	}
	return s.Nodes[nodeID-1]
}

// FindStore returns the node that has joined with storeID, or nil.
func (s *State) FindStore(storeID system.StoreID) *Node {
	for _, node := range s.Nodes {
		if node.Identity.StoreID == storeID {
			return node
		}
	}
	return nil
}

func (s *State) addNode(identity system.JoinRequest) *Node {
	node := &Node{ID: meta.NodeID(len(s.Nodes) + 1), Identity: identity, Liveness: liveness.NewRecord()}
	node.isReadOnly = slices.Contains(s.ReadOnlyRegions, identity.Region)
	s.Nodes = append(s.Nodes, node)
	s.markChanged(node)
	return node
}

func (s *State) markChanged(node *Node) {
	s.ViewVersion++
	node.version = s.ViewVersion
}

// releaseInitialRanges drops the initial ranges once every node has sent a heartbeat, is dead or has been removed.
// A node that starts without them receives its replicas by snapshot.
func (s *State) releaseInitialRanges() {
	isAwaited := func(node *Node) bool {
		return !node.HasStarted() && !node.IsDead && node.Membership != meta.MembershipRemoved
	}
	if s.initialRanges.countRanges() > 0 && !slices.ContainsFunc(s.Nodes, isAwaited) {
		s.initialRanges = initialRanges{}
	}
}

// GetHighestExpiration returns the highest liveness expiration that has been granted to any node.
func (s *State) GetHighestExpiration() (highest hlc.Timestamp) {
	for _, node := range s.Nodes {
		highest = max(highest, node.Liveness.Expiration, node.Liveness.EndedExpiration)
	}
	return highest
}

// GetViewUpdate returns what a node that has BaseVersion lacks.
func (s *State) GetViewUpdate(baseVersion system.ViewVersion) system.ViewUpdate {
	if baseVersion >= s.ViewVersion {
		return system.ViewUpdate{HistoryHold: hlc.MaxTimestamp}
	}
	update := system.ViewUpdate{BaseVersion: baseVersion, Version: s.ViewVersion, HistoryHold: s.Collection.GetLowestHold(), Settings: s.GetSettings(), Restarts: s.Restarts}
	// Each version changes at most one record.
	update.Nodes = make([]meta.NodeRecord, 0, min(s.ViewVersion-baseVersion, system.ViewVersion(len(s.Nodes))))
	for _, node := range s.Nodes {
		if node.version > baseVersion {
			update.Nodes = append(update.Nodes, node.GetRecord())
		}
	}
	return update
}

// GetView returns a copy of what every node keeps.
func (s *State) GetView() *system.View {
	update := s.GetViewUpdate(0)
	return &system.View{Version: update.Version, Nodes: update.Nodes, HistoryHold: update.HistoryHold, Settings: update.Settings, Restarts: update.Restarts}
}

// ListPlacementNodes returns the nodes in ID order, without their load.
func (s *State) ListPlacementNodes() []placement.Node {
	nodes := make([]placement.Node, len(s.Nodes))
	for i, node := range s.Nodes {
		nodes[i] = placement.Node{Record: node.GetRecord(), IsDead: node.IsDead}
	}
	return nodes
}

// GetSnapshotMetadata returns the applied position, and the Raft configuration that the nodes mirror.
func (s *State) GetSnapshotMetadata() raftpb.SnapshotMetadata {
	metadata := raftpb.SnapshotMetadata{Index: s.AppliedIndex, Term: s.AppliedTerm}
	config := &metadata.ConfState
	isJoint := slices.ContainsFunc(s.Nodes, func(node *Node) bool { return node.role == RoleIncoming || node.role == RoleOutgoing })
	for _, node := range s.Nodes {
		id := uint64(node.MemberID)
		switch {
		case node.role == RoleOutgoing:
			config.LearnersNext = append(config.LearnersNext, id)
		case node.IsVoter():
			config.Voters = append(config.Voters, id)
		case id != 0:
			config.Learners = append(config.Learners, id)
		}
		if isJoint && node.IsVoter() && node.role != RoleIncoming {
			config.VotersOutgoing = append(config.VotersOutgoing, id)
		}
	}
	return metadata
}

// SetMembers mirrors a Raft configuration in the node records.
func (s *State) SetMembers(config *raftpb.ConfState) {
	voters := NewVoterConfig(config)
	ids := make(map[meta.NodeID]MemberID)
	for _, id := range slices.Concat(config.Voters, config.VotersOutgoing, config.Learners) {
		ids[MemberID(id).GetNodeID()] = MemberID(id)
	}
	for _, node := range s.Nodes {
		if id := ids[node.ID]; id != node.MemberID || voters.GetRole(id) != node.role {
			node.MemberID, node.role = id, voters.GetRole(id)
			s.markChanged(node)
		}
	}
}
