package system

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
)

// ViewVersion increases with every change of a node record, of the lowest history hold, of a setting or of the restarts.
type ViewVersion uint64

// View is the part of the system group's state that every node keeps. It is immutable once shared.
type View struct {
	Version ViewVersion
	// Nodes holds the records of all nodes that have ever joined: Nodes[i].ID is i+1.
	Nodes []meta.NodeRecord
	// HistoryHold is the lowest timestamp that must stay readable, or hlc.MaxTimestamp.
	HistoryHold hlc.Timestamp
	Settings    settings.Values
	Restarts    hlc.Restarts
	// ObservedRestarts is not replicated. It has those of the node's own samples, because an earlier cluster version records none.
	ObservedRestarts hlc.Restarts
}

// GetNode returns the record of a node.
func (v *View) GetNode(nodeID meta.NodeID) (meta.NodeRecord, bool) {
	if nodeID == 0 || int(nodeID) > len(v.Nodes) {
		return meta.NodeRecord{}, false
	}
	return v.Nodes[nodeID-1], true
}

// ListMembers returns the nodes that hold a replica of the system group, in ID order.
func (v *View) ListMembers() []meta.NodeID {
	var members []meta.NodeID
	for i := range v.Nodes {
		if v.Nodes[i].IsSystemMember {
			members = append(members, v.Nodes[i].ID)
		}
	}
	return members
}

// viewUpdate holds the records that changed after baseVersion and up to version, in ID order.
type viewUpdate struct {
	baseVersion, version ViewVersion
	nodes                []meta.NodeRecord
	historyHold          hlc.Timestamp
	settings             settings.Values
	restarts             hlc.Restarts
}

func (v *View) getFullUpdate() viewUpdate {
	return viewUpdate{version: v.Version, nodes: v.Nodes, historyHold: v.HistoryHold, settings: v.Settings, restarts: v.Restarts}
}

// applyUpdate returns the next view, or false if update is not newer or does not connect to v.
func (v *View) applyUpdate(update viewUpdate) (*View, bool) {
	if update.version <= v.Version || update.baseVersion > v.Version {
		return nil, false
	}
	next := &View{Version: update.version, Nodes: slices.Clone(v.Nodes), HistoryHold: update.historyHold, Settings: update.settings, Restarts: update.restarts}
	next.ObservedRestarts = v.ObservedRestarts
	for _, record := range update.nodes {
		switch cmp.Compare(int(record.ID), len(next.Nodes)+1) {
		case -1:
			next.Nodes[record.ID-1] = record
		case 0:
			next.Nodes = append(next.Nodes, record)
		default:
			return nil, false
		}
	}
	return next, true
}

// hasSameTopology reports whether the views agree on everything that a restarting node needs to find the system group,
// and to know whether it is the only verifier.
func (v *View) hasSameTopology(other *View, ownID meta.NodeID) bool {
	return v.IsSoleNode(ownID) == other.IsSoleNode(ownID) && slices.EqualFunc(v.Nodes, other.Nodes, func(a, b meta.NodeRecord) bool {
		return a.Address == b.Address && a.HTTPAddress == b.HTTPAddress && a.IsSystemMember == b.IsSystemMember && a.IsRevoked == b.IsRevoked &&
			(a.Membership == meta.MembershipRemoved) == (b.Membership == meta.MembershipRemoved)
	})
}

// hasUrgentChange reports whether the views differ in more than which nodes are live.
func (v *View) hasUrgentChange(previous *View) bool {
	return v.HistoryHold != previous.HistoryHold || !slices.EqualFunc(v.Nodes, previous.Nodes, func(a, b meta.NodeRecord) bool {
		a.IsLive = b.IsLive
		return a == b
	})
}
