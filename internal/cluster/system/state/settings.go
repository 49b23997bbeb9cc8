package state

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
)

// GetSettings counts the flags of nodes that are down, so that a failure changes no setting.
func (s *State) GetSettings() settings.Values {
	values := s.ExplicitSettings
	for id, explicit := range s.ExplicitSettings {
		if explicit != 0 {
			continue
		}
		values[id] = settings.ID(id).GetDefinition().Default
		for _, node := range s.Nodes {
			if node.Membership != meta.MembershipRemoved {
				values[id] = max(values[id], node.FlagSettings[id])
			}
		}
	}
	return values
}

func (s *State) updateSettings(update func()) {
	previous := s.GetSettings()
	if update(); s.GetSettings() != previous {
		s.ViewVersion++
	}
}

// SetSettingCommand gives a setting an explicit value. Zero returns it to the nodes' flags.
type SetSettingCommand struct {
	ID    settings.ID
	Value time.Duration
}

func (c SetSettingCommand) applyTo(s *State) error {
	s.updateSettings(func() { s.ExplicitSettings[c.ID] = c.Value })
	return nil
}

// FlagSettingsCommand records the values of one node's flags.
type FlagSettingsCommand struct {
	NodeID meta.NodeID
	Values settings.Values
}

func (c FlagSettingsCommand) applyTo(s *State) error {
	return s.updateNode(c.NodeID, func(node *Node) error {
		s.updateSettings(func() { node.FlagSettings = c.Values })
		return nil
	})
}

// GetReplicationPolicy returns the policy for the active version and the settings.
func (s *State) GetReplicationPolicy() placement.ReplicationPolicy {
	return placement.NewReplicationPolicy(s.ActiveVersion, s.GetSettings().GetReplicasPerRegion())
}
