package state

import (
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// BackupCommand changes State.Backup.
type BackupCommand struct{ backupstate.Command }

func (c BackupCommand) applyTo(s *State) error { return s.Backup.ApplyCommand(c.Command) }

func (c BackupCommand) toCommandProto() *controlv1.Command {
	return &controlv1.Command{Kind: &controlv1.Command_Backup{Backup: c.ToProto()}}
}
