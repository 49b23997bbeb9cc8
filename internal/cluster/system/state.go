package system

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
)

// memberID is the Raft ID of one replica of the group. The low half is its node. The high half
// grows with each addition, so that a node that is removed and added again starts as a new replica.
type memberID uint64

func newMemberID(nodeID meta.NodeID, version ViewVersion) memberID {
	return memberID(version)<<32 | memberID(nodeID)
}

func (id memberID) getNodeID() meta.NodeID { return meta.NodeID(id) }

// state is the replicated state machine.
type state struct {
	appliedIndex, appliedTerm uint64

	clusterID   string
	viewVersion ViewVersion
	nodes       []*nodeState // nodes[i].id is i+1
	nextRangeID meta.RangeID
	preferences []placement.LeasePreference // ascending by prefix; replaced, never modified
	collection  collection.State
	// readOnlyRegions is in ascending order.
	readOnlyRegions []meta.Region
	backup          backupstate.State
	restarts        hlc.Restarts
	// previousStepID is at or above the step before the last one of restarts, which omits it if both have the same floor.
	// A snapshot lacks it, so members can differ, and only the leader's proposals may depend on it.
	previousStepID hlc.StepID
	clockStep      clustertime.StepState
	// explicitSettings has the values that an operator has set.
	explicitSettings settings.Values
	// activeVersion is the highest cluster version that was finalized.
	activeVersion clusterversion.Version
	nextVersion   nextVersionState
	// initialRanges is emptied once no node needs it.
	initialRanges initialRanges

	directory *directory.Directory
	counts    *directory.Counts
	// directoryChanges holds the entries that changed since the replica last emptied it.
	directoryChanges []meta.RangeInfo
}

type nodeState struct {
	id         meta.NodeID
	identity   JoinRequest
	membership meta.Membership
	revocation revocationState
	liveness   liveness.Record
	// startsRegion is meta.NodeRecord.StartsRegion.
	startsRegion bool
	// isReadOnly is derived from state.readOnlyRegions.
	isReadOnly bool
	// isDead means that the node's replicas are replaced. A heartbeat clears it.
	isDead bool
	// returnEpoch is nonzero if another node has joined at the same address. The node is then dead as soon
	// as it is not live, and is removed once it holds nothing. Until then it can return on its own disk, which
	// it proves by holding this epoch, the first to start after that join. A delayed heartbeat proves nothing.
	returnEpoch meta.Epoch
	memberID    memberID // zero unless the node holds a replica of the group
	role        memberRole
	// version is the viewVersion of the last change that getRecord or isDead shows.
	version ViewVersion
	// flagSettings and versions come from the last heartbeat.
	flagSettings settings.Values
	versions     clusterversion.Range
	// report comes from the last heartbeat. Snapshots omit it.
	report nodeReport
}

func newState() *state {
	return &state{activeVersion: clusterversion.First, directory: directory.New(), counts: directory.NewCounts()}
}

// getNode returns nil for an unknown node.
func (s *state) getNode(nodeID meta.NodeID) *nodeState {
	if nodeID == 0 || int(nodeID) > len(s.nodes) {
		return nil
	}
	return s.nodes[nodeID-1]
}

func (s *state) findStore(storeID StoreID) *nodeState {
	for _, node := range s.nodes {
		if node.identity.StoreID == storeID {
			return node
		}
	}
	return nil
}

func (s *state) addNode(identity JoinRequest) *nodeState {
	node := &nodeState{id: meta.NodeID(len(s.nodes) + 1), identity: identity, liveness: liveness.NewRecord()}
	node.isReadOnly = slices.Contains(s.readOnlyRegions, identity.Region)
	s.nodes = append(s.nodes, node)
	s.markChanged(node)
	return node
}

func (s *state) markChanged(node *nodeState) {
	s.viewVersion++
	node.version = s.viewVersion
}

// mergeRange returns false if info changed nothing.
func (s *state) mergeRange(info meta.RangeInfo) (directory.Change, bool) {
	change, isChanged := s.directory.Merge(info)
	if isChanged {
		s.counts.ApplyChange(change)
	}
	return change, isChanged
}

// releaseInitialRanges drops the initial ranges once every node has sent a heartbeat, is dead or has been removed.
// A node that starts without them receives its replicas by snapshot.
func (s *state) releaseInitialRanges() {
	isAwaited := func(node *nodeState) bool {
		return !node.hasStarted() && !node.isDead && node.membership != meta.MembershipRemoved
	}
	if s.initialRanges.countRanges() > 0 && !slices.ContainsFunc(s.nodes, isAwaited) {
		s.initialRanges = initialRanges{}
	}
}

// getHighestExpiration returns the highest liveness expiration that has been granted to any node.
func (s *state) getHighestExpiration() (highest hlc.Timestamp) {
	for _, node := range s.nodes {
		highest = max(highest, node.liveness.Expiration, node.liveness.EndedExpiration)
	}
	return highest
}

// getViewUpdate returns what a node that has baseVersion lacks.
func (s *state) getViewUpdate(baseVersion ViewVersion) viewUpdate {
	if baseVersion >= s.viewVersion {
		return viewUpdate{historyHold: hlc.MaxTimestamp}
	}
	update := viewUpdate{baseVersion: baseVersion, version: s.viewVersion, historyHold: s.collection.GetLowestHold(), settings: s.getSettings(), restarts: s.restarts}
	// Each version changes at most one record.
	update.nodes = make([]meta.NodeRecord, 0, min(s.viewVersion-baseVersion, ViewVersion(len(s.nodes))))
	for _, node := range s.nodes {
		if node.version > baseVersion {
			update.nodes = append(update.nodes, node.getRecord())
		}
	}
	return update
}

func (s *state) getView() *View {
	update := s.getViewUpdate(0)
	return &View{Version: update.version, Nodes: update.nodes, HistoryHold: update.historyHold, Settings: update.settings, Restarts: update.restarts}
}

func (s *state) listPlacementNodes() []placement.Node {
	nodes := make([]placement.Node, len(s.nodes))
	for i, node := range s.nodes {
		nodes[i] = placement.Node{Record: node.getRecord(), IsDead: node.isDead}
	}
	return nodes
}

func (s *state) getSnapshotMetadata() raftpb.SnapshotMetadata {
	metadata := raftpb.SnapshotMetadata{Index: s.appliedIndex, Term: s.appliedTerm}
	config := &metadata.ConfState
	isJoint := slices.ContainsFunc(s.nodes, func(node *nodeState) bool { return node.role == roleIncoming || node.role == roleOutgoing })
	for _, node := range s.nodes {
		id := uint64(node.memberID)
		switch {
		case node.role == roleOutgoing:
			config.LearnersNext = append(config.LearnersNext, id)
		case node.isVoter():
			config.Voters = append(config.Voters, id)
		case id != 0:
			config.Learners = append(config.Learners, id)
		}
		if isJoint && node.isVoter() && node.role != roleIncoming {
			config.VotersOutgoing = append(config.VotersOutgoing, id)
		}
	}
	return metadata
}

// setMembers mirrors a Raft configuration in the node records.
func (s *state) setMembers(config *raftpb.ConfState) {
	voters := newVoterConfig(config)
	ids := make(map[meta.NodeID]memberID)
	for _, id := range slices.Concat(config.Voters, config.VotersOutgoing, config.Learners) {
		ids[memberID(id).getNodeID()] = memberID(id)
	}
	for _, node := range s.nodes {
		if id := ids[node.id]; id != node.memberID || voters.getRole(id) != node.role {
			node.memberID, node.role = id, voters.getRole(id)
			s.markChanged(node)
		}
	}
}

func (n *nodeState) isVoter() bool { return n.role != roleNonVoter }

func (n *nodeState) hasStarted() bool { return n.liveness.Incarnation != 0 }

func (n *nodeState) isReplaced() bool { return n.returnEpoch != 0 }

func (n *nodeState) markReplaced() {
	if n.returnEpoch = n.liveness.Epoch; n.liveness.IsLive {
		n.returnEpoch++
	}
}

func (n *nodeState) getRecord() meta.NodeRecord {
	return meta.NodeRecord{
		ID:              n.id,
		Region:          n.identity.Region,
		Address:         n.identity.Address,
		HTTPAddress:     n.identity.HTTPAddress,
		Membership:      n.membership,
		Epoch:           n.liveness.Epoch,
		IsLive:          n.liveness.IsLive,
		EndedExpiration: n.liveness.EndedExpiration,
		IsSystemMember:  n.memberID != 0,
		IsRevoked:       n.isRevoked(),
		StartsRegion:    n.startsRegion,
		IsReadOnly:      n.isReadOnly,
		Zone:            n.identity.Zone,
	}
}
