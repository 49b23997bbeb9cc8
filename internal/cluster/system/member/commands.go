package member

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// UpdateBackupState passes done the state after command has committed. It follows the calling convention of SetMembership.
func (m *Member) UpdateBackupState(command backupstate.Command, done func(backupstate.State, error)) {
	if err := command.CheckArguments(); err != nil {
		done(backupstate.State{}, err)
		return
	}
	m.proposeCommand(state.BackupCommand{Command: command}, func(s *state.State, err error) {
		if err != nil {
			done(backupstate.State{}, err)
		} else {
			done(s.Backup, nil)
		}
	})
}

// DecideClockStep passes done the pending step once decision has committed. It follows the calling convention of SetMembership.
func (m *Member) DecideClockStep(decision clustertime.Decision, done func(hlc.PendingStep, error)) {
	m.runOnLeader(func(err error) { done(hlc.PendingStep{}, err) }, func(l *leader.Leader) { l.DecideClockStep(decision, done) })
}

// Join assigns a NodeID, and is idempotent by StoreID. Other nodes at the same Address are treated
// as dead. The error is ErrStaleDisk if a node with this StoreID has already sent a heartbeat.
// A third node may be told to try again; see checkAdmission. It follows the calling convention of SetMembership.
func (m *Member) Join(request system.JoinRequest, done func(system.JoinResult, error)) {
	if err := request.ValidateFields(); err != nil {
		done(system.JoinResult{}, meta.NewError(meta.CodeInvalidArgument, "%v", err))
		return
	}
	m.Executor.Post(func() { m.guard.RecordJoinRequest(request) })
	m.runOnLeader(func(err error) { done(system.JoinResult{}, err) }, func(l *leader.Leader) { l.Join(request, done) })
}

// SetReadOnlyRegion applies to the present and future nodes of region. It follows the calling convention of SetMembership.
func (m *Member) SetReadOnlyRegion(region meta.Region, isReadOnly bool, done func(error)) {
	m.proposeCommand(state.ReadOnlyRegionCommand{Region: region, IsReadOnly: isReadOnly}, func(_ *state.State, err error) { done(err) })
}
