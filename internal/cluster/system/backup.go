package system

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// UpdateBackupState passes done the state after command has committed. It follows the calling convention of SetMembership.
func (m *Member) UpdateBackupState(command backupstate.Command, done func(backupstate.State, error)) {
	if err := command.CheckArguments(); err != nil {
		done(backupstate.State{}, err)
		return
	}
	if !m.config.Versions.IsActive(clusterversion.FinishedReverts) {
		command.FinishRevert = backupstate.Revert{}
	}
	m.proposeCommand(backupCommand{command}, func(s *state, err error) {
		if err != nil {
			done(backupstate.State{}, err)
		} else {
			done(s.backup, nil)
		}
	})
}

type backupCommand struct{ backupstate.Command }

func (c backupCommand) applyTo(s *state) error { return s.backup.ApplyCommand(c.Command) }

func (c backupCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Backup{Backup: c.ToProto()}}
}
