package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

const (
	// RangeIDBlockSize is the number of range IDs that a node receives at a time.
	RangeIDBlockSize = 100
	// maxPreferenceCount keeps the first chunk of a snapshot small.
	maxPreferenceCount = 100
)

// loggedCommand is a change of the state. A log entry holds a list of commands; see command_encoding.go.
type loggedCommand interface {
	// applyTo returns an error if the command is refused, which changes nothing but the TTLs of holds.
	applyTo(s *State) error
}

// updateNode runs update on a node, and gives it a new version if that changed what other nodes see.
func (s *State) updateNode(nodeID meta.NodeID, update func(node *Node) error) error {
	node := s.GetNode(nodeID)
	if node == nil {
		return meta.NewError(meta.CodeInvalidArgument, "node %d is not in the cluster", nodeID)
	}
	record, isDead := node.GetRecord(), node.IsDead
	err := update(node)
	if node.GetRecord() != record || node.IsDead != isDead {
		s.markChanged(node)
		s.releaseInitialRanges()
	}
	return err
}

// NodeReport is what a heartbeat says of a node's condition.
type NodeReport struct {
	Load meta.NodeLoad // without HotRanges, which only the leader needs
}

// HeartbeatCommand extends or starts the epoch of a node.
type HeartbeatCommand struct {
	NodeID    meta.NodeID
	Heartbeat liveness.Heartbeat
	// HeldEpoch is the last epoch acknowledged to the process. Address, HTTPAddress, Zone and FirstEpoch are set only while it is zero.
	HeldEpoch                  meta.Epoch
	Address, HTTPAddress, Zone string
	// FirstEpoch, unless zero, is the only epoch that the heartbeat may start for a new process.
	FirstEpoch meta.Epoch
	IsDraining bool
	Report     NodeReport
	Versions   clusterversion.Range
}

func (c HeartbeatCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		if err := node.CheckRevocation(); err != nil {
			return err
		}
		previous := node.Liveness
		if !node.Liveness.ApplyHeartbeat(c.Heartbeat) {
			return system.ErrStaleDisk
		}
		if node.Liveness == previous {
			return nil
		}
		if node.Liveness.Incarnation != previous.Incarnation {
			if c.FirstEpoch != 0 && c.FirstEpoch != node.Liveness.Epoch {
				node.Liveness = previous
				return ErrEpochTaken
			}
			if c.Address != "" {
				node.Identity.Address, node.Identity.HTTPAddress, node.Identity.Zone = c.Address, c.HTTPAddress, c.Zone
			}
			if node.Membership == meta.MembershipDraining {
				node.Membership = meta.MembershipActive
			}
		}
		s.recordVersions(node, c.Versions)
		if c.HeldEpoch >= node.ReturnEpoch {
			node.ReturnEpoch = 0
		}
		if c.IsDraining && node.Membership == meta.MembershipActive {
			node.Membership = meta.MembershipDraining
		}
		node.IsDead, node.Revocation, node.Report = false, RevocationNone, c.Report
		return nil
	})
}

// EndEpochCommand ends an epoch, unless a later heartbeat than LastCounter has applied.
type EndEpochCommand struct {
	NodeID      meta.NodeID
	Epoch       meta.Epoch
	LastCounter meta.DiskCounter
}

func (c EndEpochCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		node.Liveness.EndEpoch(c.Epoch, c.LastCounter)
		return nil
	})
}

// MarkDeadCommand sets Node.IsDead, unless the node is live.
type MarkDeadCommand struct{ NodeID meta.NodeID }

func (c MarkDeadCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		node.IsDead = !node.Liveness.IsLive
		return nil
	})
}

// RemoveNodeCommand removes a node for which CanRemove still holds.
type RemoveNodeCommand struct{ NodeID meta.NodeID }

// CanRemove reports whether a node is leaving the cluster and holds nothing.
func (s *State) CanRemove(node *Node) bool {
	isLeaving := node.Membership == meta.MembershipDecommissioning ||
		node.IsReplaced() && node.IsDead && node.Membership != meta.MembershipRemoved
	return isLeaving && node.MemberID == 0 && s.Counts.GetNodeCounts(node.ID).ReplicaCount == 0
}

func (c RemoveNodeCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		if s.CanRemove(node) {
			node.Membership = meta.MembershipRemoved
		}
		return nil
	})
}

// UpdateDirectoryCommand adds range descriptors to the directory. Its zero value only proves a commit.
type UpdateDirectoryCommand struct {
	Ranges []meta.RangeInfo
	// AllocatesRangeIDs reserves the RangeIDBlockSize IDs below the resulting NextRangeID.
	AllocatesRangeIDs bool
}

func (c UpdateDirectoryCommand) applyTo(s *State) error {
	for _, info := range c.Ranges {
		if change, isChanged := s.updateRange(info); isChanged {
			for _, removed := range change.Removed {
				s.directoryChanges = append(s.directoryChanges, newRemoval(removed.Descriptor.RangeID))
			}
			s.directoryChanges = append(s.directoryChanges, change.Current)
		}
	}
	if c.AllocatesRangeIDs {
		s.NextRangeID += RangeIDBlockSize
	}
	return nil
}

type joinCommand struct{ Request system.JoinRequest }

func (c joinCommand) applyTo(s *State) error {
	joined := s.FindStore(c.Request.StoreID)
	if joined == nil {
		joined = s.addNode(c.Request)
	} else if joined.HasStarted() || joined.Membership == meta.MembershipRemoved {
		return system.ErrStaleDisk
	}
	for _, node := range s.Nodes {
		if node.Membership != meta.MembershipRemoved && c.Request.Address != "" && node.Identity.Address == c.Request.Address {
			node.markReplaced()
		}
	}
	return s.updateNode(joined.ID, func(node *Node) error {
		node.Identity, node.ReturnEpoch = c.Request, 0
		node.isReadOnly = slices.Contains(s.ReadOnlyRegions, c.Request.Region)
		return nil
	})
}

// RegionJoinCommand is a joinCommand that also sets meta.NodeRecord.StartsRegion. Only logs before version 4 have a plain one.
type RegionJoinCommand joinCommand

func (c RegionJoinCommand) applyTo(s *State) error {
	hasRegion := slices.ContainsFunc(s.Nodes, func(node *Node) bool {
		return node.Identity.Region == c.Request.Region && node.Membership != meta.MembershipRemoved
	})
	if err := joinCommand(c).applyTo(s); err != nil || hasRegion {
		return err
	}
	return s.updateNode(s.FindStore(c.Request.StoreID).ID, func(node *Node) error {
		node.startsRegion = true
		return nil
	})
}

// SetMembershipCommand drains a node, or returns it to service.
type SetMembershipCommand struct {
	NodeID     meta.NodeID
	Membership meta.Membership
}

func (c SetMembershipCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		switch {
		case node.Membership == meta.MembershipRemoved && c.Membership == meta.MembershipActive:
			return meta.NewError(meta.CodeConditionFailed, "node %d has been removed and cannot return", node.ID)
		case node.IsRevoked() && c.Membership == meta.MembershipActive:
			return NewRevokedError(node.ID)
		case c.Membership != meta.MembershipActive && c.Membership <= node.Membership:
			return nil // The node has already gone at least as far.
		case c.Membership == meta.MembershipDecommissioning:
			// Only logs of version 2 have this in place of a DecommissionCommand.
			if err := CheckRemainingNodes(s.ListPlacementNodes(), node.ID); err != nil {
				return err
			}
		}
		node.Membership, node.Revocation = c.Membership, RevocationNone
		return nil
	})
}

// SetPreferenceCommand replaces the lease preference of a prefix. An empty region removes it.
type SetPreferenceCommand struct{ Preference placement.LeasePreference }

func (c SetPreferenceCommand) applyTo(s *State) error {
	preferences := slices.Clone(s.Preferences)
	index, isPresent := slices.BinarySearchFunc(preferences, c.Preference.Prefix,
		func(preference placement.LeasePreference, prefix []byte) int {
			return bytes.Compare(preference.Prefix, prefix)
		})
	if isPresent {
		preferences = slices.Delete(preferences, index, index+1)
	}
	if region := c.Preference.Region; region != "" {
		if !slices.ContainsFunc(s.Nodes, func(node *Node) bool { return node.Identity.Region == region }) {
			return meta.NewError(meta.CodeInvalidArgument, "no node is in region %q", region)
		}
		if slices.Contains(s.ReadOnlyRegions, region) {
			return meta.NewError(meta.CodeInvalidArgument, "region %q is read-only, and holds no leases", region)
		}
		if len(preferences) >= maxPreferenceCount {
			return meta.NewError(meta.CodeInvalidArgument, "the cluster has %d lease preferences, which is the limit", len(preferences))
		}
		preferences = slices.Insert(preferences, index, c.Preference)
	}
	s.Preferences = preferences
	return nil
}

// CollectionCommand changes the holds or the collection bound.
type CollectionCommand struct{ collection.Command }

func (c CollectionCommand) applyTo(s *State) error {
	previousLowest := s.Collection.GetLowestHold()
	err := s.Collection.ApplyCommand(c.Command)
	if s.Collection.GetLowestHold() != previousLowest {
		s.ViewVersion++
	}
	return err
}

// ErrEpochTaken refuses a first heartbeat whose epoch has begun or ended since the disk query.
var ErrEpochTaken = errors.New("the epoch of the disk query is no longer the next")
