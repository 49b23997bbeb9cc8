package system

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
)

// NewLostNodeError returns the error that stops a node when it meets one of a later cluster generation.
// A recovery suspends all survivors before it starts the first, so a node that still runs was named as lost.
func NewLostNodeError(generation meta.ClusterGeneration) error {
	return fmt.Errorf(`%w: "tidemark recover" has started cluster generation %d without it; to add this machine again, start it on an empty data directory`,
		ErrDecommissioned, generation)
}

// Inventory is what a replica of the group holds, as input to a recovery from a minority. It is zero on other nodes.
type Inventory struct {
	AppliedIndex meta.LogIndex
	View         *View
	// HighestExpiration is at or above every expiration that the replica has applied or logged.
	HighestExpiration hlc.Timestamp
	NextRangeID       meta.RangeID
	// EncodedCore is the state without its ranges.
	EncodedCore []byte
	// Holds are the history holds that the replica has applied or logged.
	Holds []collection.Hold
}

// TakeInventory describes the member's replica. It changes nothing.
// It omits the holds of backup chains, which cannot continue in a new generation.
func (m *Member) TakeInventory() Inventory {
	if !m.hasState() {
		return Inventory{}
	}
	s := m.replica.state
	kept := *s
	kept.collection = s.collection.OmitHolds(isBackupHold)
	inventory := Inventory{AppliedIndex: meta.LogIndex(s.appliedIndex), View: s.getView(), NextRangeID: s.nextRangeID, EncodedCore: kept.encodeCore()}
	inventory.HighestExpiration = s.getHighestExpiration()
	var collectionCommands []collection.Command
	// A lost leader may have committed these, and answered them.
	logged, _ := m.replica.listUnappliedCommands()
	for _, c := range logged {
		if heartbeat, isHeartbeat := c.(heartbeatCommand); isHeartbeat {
			inventory.HighestExpiration = max(inventory.HighestExpiration, heartbeat.heartbeat.Expiration)
		}
		if change, isCollection := c.(collectionCommand); isCollection {
			collectionCommands = append(collectionCommands, change.Command)
		}
	}
	inventory.Holds = slices.DeleteFunc(s.collection.ListPossibleHolds(collectionCommands), isBackupHold)
	return inventory
}

func isBackupHold(hold collection.Hold) bool { return backupstate.IsHoldLabel(hold.Label) }

// Rebuild is the group's state at the start of a new cluster generation.
type Rebuild struct {
	ClusterID string
	// View has the records of all nodes, whose members are the voters.
	View     *View
	StoreIDs map[meta.NodeID]StoreID
	// Ranges is the whole directory.
	Ranges      []meta.RangeInfo
	NextRangeID meta.RangeID
	// EncodedCore is that of an Inventory, or empty. It supplies the lease preferences and the settings.
	EncodedCore []byte
	// Holds are those of all inventories.
	Holds []collection.Hold
	// MaxThreshold is at or above every collection threshold of the survivors. It is zero only in a plan that an earlier release has staged.
	MaxThreshold hlc.Timestamp
	// TimeStep is zero in a plan that an earlier release has staged.
	TimeStep collection.RecoveryStep
	// FlagSettings has the values of each survivor's flags. It is empty if the command or a survivor has an earlier release.
	FlagSettings map[meta.NodeID]settings.Values
}

// Rebuild durably discards the member's replica. If rebuild is not nil, the member becomes a voter of a new group.
// It blocks, and is called instead of Process on a member that has just been opened, which is unusable afterwards.
// After a crash it can be repeated with the same result.
func (m *Member) Rebuild(rebuild *Rebuild) error {
	segment := m.Log.Rotate()
	m.Log.Append(encodeMemberRecord(0, false))
	if rebuild != nil {
		s, err := rebuild.buildState()
		if err != nil {
			return err
		}
		appendFirstState(m.Log, s, m.config.NodeID)
	}
	if err := nodelog.SyncLog(m.Log); err != nil {
		return err
	}
	return m.Log.RemoveBefore(segment)
}

// buildState must be deterministic, because each voter runs it.
func (r *Rebuild) buildState() (*state, error) {
	s, holds := newState(), slices.Clone(r.Holds)
	var readOnlyRegions []meta.Region
	if len(r.EncodedCore) > 0 {
		decoder := wire.NewDecoder(r.EncodedCore)
		former := decodeCore(decoder)
		if err := decoder.Finish(); err != nil {
			return nil, fmt.Errorf("decode the former state of the system group: %w", err)
		}
		s.preferences, s.explicitSettings, readOnlyRegions = former.preferences, former.explicitSettings, former.readOnlyRegions
		for _, status := range former.collection.ListHolds() {
			holds = append(holds, status.Hold)
		}
	}
	s.collection = collection.RecoverState(r.MaxThreshold, holds, r.View.HistoryHold)
	if err := s.collection.ObserveRecoveryStep(r.TimeStep); err != nil {
		return nil, err
	}
	s.clusterID, s.appliedIndex, s.appliedTerm = r.ClusterID, 1, 1
	s.viewVersion, s.nextRangeID = r.View.Version, r.NextRangeID
	for _, record := range r.View.Nodes {
		node := s.addNode(JoinRequest{StoreID: r.StoreIDs[record.ID], Region: record.Region, Address: record.Address, HTTPAddress: record.HTTPAddress})
		node.membership, node.isDead = record.Membership, record.Membership == meta.MembershipRemoved
		if node.startsRegion, node.identity.Zone = record.StartsRegion, record.Zone; record.IsReadOnly {
			s.setReadOnly(record.Region, true)
		}
		node.liveness.Epoch, node.liveness.EndedExpiration = record.Epoch, record.EndedExpiration
	}
	if len(r.FlagSettings) > 0 {
		r.restoreSettings(s)
		r.restoreEmptyRegions(s, readOnlyRegions)
	}
	var config raftpb.ConfState
	for _, nodeID := range r.View.ListMembers() {
		config.Voters = append(config.Voters, uint64(newMemberID(nodeID, s.viewVersion)))
	}
	s.setMembers(&config)
	for _, info := range r.Ranges {
		s.mergeRange(info)
	}
	return s, nil
}

// restoreSettings lets no setting fall below its value in the view, because a shorter one collects history for good.
// That value becomes explicit if it came from the flag of a lost node, or from a command that no surviving member has applied.
func (r *Rebuild) restoreSettings(s *state) {
	for _, node := range s.nodes {
		node.flagSettings = r.FlagSettings[node.id]
	}
	for id, value := range s.getSettings() {
		if former := r.View.Settings[id]; value < former {
			s.explicitSettings[id] = former
		}
	}
}

// restoreEmptyRegions keeps the read-only regions that have no node yet. The node records decide for the others.
func (r *Rebuild) restoreEmptyRegions(s *state, readOnlyRegions []meta.Region) {
	for _, region := range readOnlyRegions {
		if !slices.ContainsFunc(r.View.Nodes, func(record meta.NodeRecord) bool { return record.Region == region }) {
			s.setReadOnly(region, true)
		}
	}
}
