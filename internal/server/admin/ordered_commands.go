package admin

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
)

// awaitLeaderCommand is awaitCommand for a command of the system group's leader that another one with the same subject can undo.
// Other nodes issue no ticket, so that a command fails with a definite error while there is no leader.
func awaitLeaderCommand[T any](ctx context.Context, s *Service, subject string, start func(done func(T, error))) (T, error) {
	if leader := s.config.Node.Member.GetLeader(); leader != s.config.NodeID {
		var zero T
		return zero, &system.NotLeaderError{Leader: leader}
	}
	return awaitMemberCommand(ctx, s, subject, start)
}

// awaitMemberCommand is awaitLeaderCommand for a command that a member can also run without a leader.
func awaitMemberCommand[T any](ctx context.Context, s *Service, subject string, start func(done func(T, error))) (T, error) {
	command := commandticket.Command{Subject: subject, Term: s.config.Node.Member.DescribeTerm()}
	return commandticket.AwaitCommand(ctx, &s.sequencer, command, start)
}

// awaitLeaderError is awaitLeaderCommand for a command that has no result.
func awaitLeaderError(ctx context.Context, s *Service, subject string, start func(done func(error))) error {
	_, err := awaitLeaderCommand(ctx, s, subject, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// newRangeCommand returns the command that changes the boundary at key, or the lease of its range if isLeaseChange.
func newRangeCommand(info meta.RangeInfo, key []byte, isLeaseChange bool) commandticket.Command {
	command := commandticket.Command{Subject: "boundary " + string(key), Term: fmt.Sprintf("%d.%d", info.Descriptor.RangeID, info.LeaseSequence)}
	if isLeaseChange {
		command.Subject = fmt.Sprintf("lease %d", info.Descriptor.RangeID)
	}
	return command
}
