package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
)

// SettingsSummary has the values that are in effect, and those of them that an operator has set.
type SettingsSummary struct{ Effective, Explicit settings.Values }

// SetSetting gives a setting an explicit value. Zero returns it to the nodes' flags.
// It follows the calling convention of SetMembership, as does ListSettings.
func (m *Member) SetSetting(id settings.ID, value time.Duration, done func(SettingsSummary, error)) {
	if definition := id.GetDefinition(); !m.IsVersionActive(definition.MinVersion) {
		done(SettingsSummary{}, meta.NewError(meta.CodeConditionFailed,
			"%s needs cluster version %d; run 'tidemark upgrade finalize' first", definition.Name, definition.MinVersion))
		return
	}
	m.summarizeSettingsAfter(setSettingCommand{id, value}, done)
}

// ListSettings answers after a commit, so that a deposed leader returns no old value.
func (m *Member) ListSettings(done func(SettingsSummary, error)) {
	m.summarizeSettingsAfter(updateDirectoryCommand{}, done)
}

func (m *Member) summarizeSettingsAfter(c encodableCommand, done func(SettingsSummary, error)) {
	m.proposeCommand(c, func(s *state, err error) {
		if err != nil {
			done(SettingsSummary{}, err)
		} else {
			done(SettingsSummary{Effective: s.getSettings(), Explicit: s.explicitSettings}, nil)
		}
	})
}

// getSettings counts the flags of nodes that are down, so that a failure changes no setting.
func (s *state) getSettings() settings.Values {
	values := s.explicitSettings
	for id, explicit := range s.explicitSettings {
		if explicit != 0 {
			continue
		}
		values[id] = settings.ID(id).GetDefinition().Default
		for _, node := range s.nodes {
			if node.membership != meta.MembershipRemoved {
				values[id] = max(values[id], node.flagSettings[id])
			}
		}
	}
	return values
}

func (s *state) updateSettings(update func()) {
	previous := s.getSettings()
	if update(); s.getSettings() != previous {
		s.viewVersion++
	}
}

type setSettingCommand struct {
	id    settings.ID
	value time.Duration
}

func (c setSettingCommand) applyTo(s *state) error {
	s.updateSettings(func() { s.explicitSettings[c.id] = c.value })
	return nil
}

type flagSettingsCommand struct {
	nodeID meta.NodeID
	values settings.Values
}

// recordFlagSettings runs before the node's heartbeat is proposed, so that the answer reflects values.
func (l *leader) recordFlagSettings(node *nodeState, values settings.Values) {
	if values != node.flagSettings {
		l.proposals.enqueueCommand(flagSettingsCommand{node.id, values}, func(error) {})
	}
}

func (c flagSettingsCommand) applyTo(s *state) error {
	return s.updateNode(c.nodeID, func(node *nodeState) error {
		s.updateSettings(func() { node.flagSettings = c.values })
		return nil
	})
}

// GetRetention implements store.Cluster.
func (a *Agent) GetRetention() time.Duration { return a.GetView().Settings[settings.Retention] }
