package state

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

func isBackupHold(hold collection.Hold) bool { return backupstate.IsHoldLabel(hold.Label) }

// NewRecovered returns the first state of a cluster generation. It must be deterministic, because each voter runs it.
func NewRecovered(r *system.Rebuild) (*State, error) {
	s, holds := newState(), slices.Clone(r.Holds)
	var readOnlyRegions []meta.Region
	if len(r.EncodedCore) > 0 {
		decoder := wire.NewDecoder(r.EncodedCore)
		former := decodeCore(decoder)
		if err := decoder.Finish(); err != nil {
			return nil, fmt.Errorf("decode the former state of the system group: %w", err)
		}
		s.Preferences, s.ExplicitSettings, readOnlyRegions = former.Preferences, former.ExplicitSettings, former.ReadOnlyRegions
		for _, status := range former.Collection.ListHolds() {
			holds = append(holds, status.Hold)
		}
	}
	s.Collection = collection.RecoverState(r.MaxThreshold, holds, r.View.HistoryHold)
	if err := s.Collection.ObserveRecoveryStep(r.TimeStep); err != nil {
		return nil, err
	}
	s.clusterID, s.AppliedIndex, s.AppliedTerm = r.ClusterID, 1, 1
	s.ViewVersion, s.NextRangeID = r.View.Version, r.NextRangeID
	for _, record := range r.View.Nodes {
		node := s.addNode(system.JoinRequest{StoreID: r.StoreIDs[record.ID], Region: record.Region, Address: record.Address, HTTPAddress: record.HTTPAddress})
		node.Membership, node.IsDead = record.Membership, record.Membership == meta.MembershipRemoved
		if node.startsRegion, node.Identity.Zone = record.StartsRegion, record.Zone; record.IsReadOnly {
			s.setReadOnly(record.Region, true)
		}
		node.Liveness.Epoch, node.Liveness.EndedExpiration = record.Epoch, record.EndedExpiration
	}
	if len(r.FlagSettings) > 0 {
		s.restoreSettings(r)
		s.restoreEmptyRegions(r, readOnlyRegions)
	}
	var config raftpb.ConfState
	for _, nodeID := range r.View.ListMembers() {
		config.Voters = append(config.Voters, uint64(NewMemberID(nodeID, s.ViewVersion)))
	}
	s.SetMembers(&config)
	for _, info := range r.Ranges {
		s.updateRange(info)
	}
	return s, nil
}

// restoreSettings lets no setting fall below its value in the view, because a shorter one collects history for good.
// That value becomes explicit if it came from the flag of a lost node, or from a command that no surviving member has applied.
func (s *State) restoreSettings(r *system.Rebuild) {
	for _, node := range s.Nodes {
		node.FlagSettings = r.FlagSettings[node.ID]
	}
	for id, value := range s.GetSettings() {
		if former := r.View.Settings[id]; value < former {
			s.ExplicitSettings[id] = former
		}
	}
}

// restoreEmptyRegions keeps the read-only regions that have no node yet. The node records decide for the others.
func (s *State) restoreEmptyRegions(r *system.Rebuild, readOnlyRegions []meta.Region) {
	for _, region := range readOnlyRegions {
		if !slices.ContainsFunc(r.View.Nodes, func(record meta.NodeRecord) bool { return record.Region == region }) {
			s.setReadOnly(region, true)
		}
	}
}

// TakeInventory omits the holds of backup chains, which cannot continue in a new cluster generation.
func (s *State) TakeInventory(unapplied UnappliedEntries) system.Inventory {
	kept := *s
	kept.Collection = s.Collection.OmitHolds(isBackupHold)
	inventory := system.Inventory{AppliedIndex: meta.LogIndex(s.AppliedIndex), View: s.GetView(), NextRangeID: s.NextRangeID, EncodedCore: kept.EncodeCore()}
	inventory.HighestExpiration = s.GetHighestExpiration()
	var collectionCommands []collection.Command
	// A lost leader may have committed these, and answered them.
	for _, c := range unapplied.commands {
		if heartbeat, isHeartbeat := c.(HeartbeatCommand); isHeartbeat {
			inventory.HighestExpiration = max(inventory.HighestExpiration, heartbeat.Heartbeat.Expiration)
		}
		if change, isCollection := c.(CollectionCommand); isCollection {
			collectionCommands = append(collectionCommands, change.Command)
		}
	}
	inventory.Holds = slices.DeleteFunc(s.Collection.ListPossibleHolds(collectionCommands), isBackupHold)
	return inventory
}
