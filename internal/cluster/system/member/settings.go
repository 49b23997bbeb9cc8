package member

import (
	"cmp"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// SetSetting gives a setting an explicit value. Zero returns it to the nodes' flags.
// It follows the calling convention of SetMembership, as does ListSettings.
func (m *Member) SetSetting(id settings.ID, value time.Duration, done func(system.SettingsSummary, error)) {
	if definition := id.GetDefinition(); !m.IsVersionActive(definition.MinVersion) {
		done(system.SettingsSummary{}, meta.NewError(meta.CodeConditionFailed,
			"%s needs cluster version %d; run 'tidemark upgrade finalize' first", definition.Name, definition.MinVersion))
		return
	}
	m.summarizeSettingsAfter(state.SetSettingCommand{ID: id, Value: value}, done)
}

// ListSettings answers after a commit, so that a deposed leader returns no old value.
func (m *Member) ListSettings(done func(system.SettingsSummary, error)) {
	m.summarizeSettingsAfter(state.UpdateDirectoryCommand{}, done)
}

func (m *Member) summarizeSettingsAfter(c state.Command, done func(system.SettingsSummary, error)) {
	m.proposeCommand(c, func(s *state.State, err error) {
		if err != nil {
			done(system.SettingsSummary{}, err)
		} else {
			done(system.SettingsSummary{Effective: s.GetSettings(), Explicit: s.ExplicitSettings}, nil)
		}
	})
}

// FinalizeUpgrade activates a version, or the highest that a node supports if version is zero, and passes done the active one.
// It fails unless every node has reported support. It follows the calling convention of SetMembership.
func (m *Member) FinalizeUpgrade(version clusterversion.Version, done func(clusterversion.Version, error)) {
	m.runOnLeader(func(err error) { done(0, err) }, func(l *leader.Leader) {
		s := m.replica.state
		// After a restart of all nodes, no heartbeat of the new release may have applied yet.
		target := max(s.SummarizeUpgrade().TargetVersion, m.config.Versions.GetRange().Max)
		command := state.FinalizeUpgradeCommand{Version: cmp.Or(version, target)}
		l.ProposeCommand(command, func(err error) { done(s.ActiveVersion, err) })
	})
}

// IsVersionActive reports whether this node has activated version. It is safe for concurrent use.
func (m *Member) IsVersionActive(version clusterversion.Version) bool {
	return m.config.Versions.IsActive(version)
}

// GetActiveVersion returns the highest version for which IsVersionActive is true.
func (m *Member) GetActiveVersion() clusterversion.Version { return m.config.Versions.GetRange().Min }
