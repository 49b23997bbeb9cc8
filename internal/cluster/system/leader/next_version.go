//go:build nextversion

package leader

import "github.com/tidemark-db/tidemark/internal/base/clusterversion"

// ProposeNextVersion proposes the command of state/next_version.go, in an entry of its own, once its version is active.
func (l *Leader) ProposeNextVersion() {
	command := l.state.GetNextVersionCommand()
	if command != nil && l.config.Versions.IsActive(clusterversion.Latest) && len(l.proposals.pending) == 0 {
		l.proposals.enqueueCommand(command, func(error) {})
		l.proposals.entries = append(l.proposals.entries, nil)
	}
}
