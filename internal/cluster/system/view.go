package system

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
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

// ViewUpdate holds the records that changed after BaseVersion and up to version, in ID order.
type ViewUpdate struct {
	BaseVersion, Version ViewVersion
	Nodes                []meta.NodeRecord
	HistoryHold          hlc.Timestamp
	Settings             settings.Values
	Restarts             hlc.Restarts
}

// GetFullUpdate returns an update that connects to any earlier view.
func (v *View) GetFullUpdate() ViewUpdate {
	return ViewUpdate{Version: v.Version, Nodes: v.Nodes, HistoryHold: v.HistoryHold, Settings: v.Settings, Restarts: v.Restarts}
}

// ApplyUpdate returns the next view, or false if update is not newer or does not connect to v.
func (v *View) ApplyUpdate(update ViewUpdate) (*View, bool) {
	if update.Version <= v.Version || update.BaseVersion > v.Version {
		return nil, false
	}
	next := &View{Version: update.Version, Nodes: slices.Clone(v.Nodes), HistoryHold: update.HistoryHold, Settings: update.Settings, Restarts: update.Restarts}
	next.ObservedRestarts = v.ObservedRestarts
	for _, record := range update.Nodes {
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

// HasSameTopology reports whether the views agree on everything that a restarting node needs to find the system group,
// and to know whether it is the only verifier.
func (v *View) HasSameTopology(other *View, ownID meta.NodeID) bool {
	return v.IsSoleNode(ownID) == other.IsSoleNode(ownID) && slices.EqualFunc(v.Nodes, other.Nodes, func(a, b meta.NodeRecord) bool {
		return a.Address == b.Address && a.HTTPAddress == b.HTTPAddress && a.IsSystemMember == b.IsSystemMember && a.IsRevoked == b.IsRevoked &&
			(a.Membership == meta.MembershipRemoved) == (b.Membership == meta.MembershipRemoved)
	})
}

// HasUrgentChange reports whether the views differ in more than which nodes are live.
func (v *View) HasUrgentChange(previous *View) bool {
	return v.HistoryHold != previous.HistoryHold || !slices.EqualFunc(v.Nodes, previous.Nodes, func(a, b meta.NodeRecord) bool {
		a.IsLive = b.IsLive
		return a == b
	})
}

// ListUnrecordedRestarts returns the observed restarts before the first recorded one. The view must have been loaded after reading.
func (v *View) ListUnrecordedRestarts(reading hlc.Reading) hlc.Restarts {
	if !reading.HasSample() {
		return nil
	}
	return v.ObservedRestarts.ListBefore(v.Restarts.AppendReading(reading)[0])
}

// IsUnknownToSoleNode reports whether sender has no record, and ownID is one of at most two members of the system group.
func (v *View) IsUnknownToSoleNode(ownID, sender meta.NodeID) bool {
	return int(sender) > len(v.Nodes) && slices.Contains(v.listRequiredMembers(), ownID)
}

// listRequiredMembers returns the members of a system group that commits nothing without any of them, or nil.
func (v *View) listRequiredMembers() []meta.NodeID {
	if members := v.ListMembers(); len(members) < placement.MinSystemVoterCount {
		return members
	}
	return nil
}

// IsFirstRequiredMember reports whether ownID is the lowest of at most two members of the system group.
// That node looks for later nodes at its start, which keeps copies of both from running as a separate cluster.
func (v *View) IsFirstRequiredMember(ownID meta.NodeID) bool {
	return slices.Index(v.listRequiredMembers(), ownID) == 0
}

// IsSoleMember reports whether no node but ownID holds a replica of the system group.
func (v *View) IsSoleMember(ownID meta.NodeID) bool {
	return !slices.ContainsFunc(v.Nodes, func(record meta.NodeRecord) bool { return record.ID != ownID && record.IsSystemMember })
}

// IsSoleNode reports whether no node but ownID is a verifier.
func (v *View) IsSoleNode(ownID meta.NodeID) bool {
	return !slices.ContainsFunc(v.Nodes, func(record meta.NodeRecord) bool { return record.ID != ownID && record.CanBeVerifier() })
}
