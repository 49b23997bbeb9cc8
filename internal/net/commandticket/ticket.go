// Package commandticket keeps a delayed administrative command from undoing a later one, without clocks.
//
// The node that would run a command first refuses it with a ticket, and the caller repeats the command with that ticket.
// A command that begins after the caller has given up therefore gets a later ticket. The node refuses a ticket once it has
// started a command with a later one for the same subject, or once another node can have run commands.
//
// Tickets travel in gRPC metadata or HTTP headers. If a caller sends none, its gateway obtains them, unless RequireIncoming refuses the command.
package commandticket

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Header is the metadata key of a call's tickets. Its first value is noTicket.
const Header = "tidemark-command-ticket"

const (
	noTicket = "none"
	// errorKeyPrefix precedes the ticket in the Key of a refusal.
	errorKeyPrefix = Header + ":"
)

// ListIncoming returns the values of Header in a server's context. It is empty if the caller does not use tickets.
func ListIncoming(ctx context.Context) []string {
	return metadata.ValueFromIncomingContext(ctx, Header)
}

// RequireIncoming refuses a command whose caller does not use tickets. It precedes each command that can lose data if it
// arrives late, because only a ticket distinguishes a request that a proxy has delayed from a new one.
func RequireIncoming(ctx context.Context, commandName string) error {
	if len(ListIncoming(ctx)) > 0 {
		return nil
	}
	return meta.NewError(meta.CodeInvalidArgument, "%s requires a ticket, because a delayed request could lose data: "+
		"send the header %s: %s, and while the reply has a ticket in that header (gRPC: in the error's key), "+
		"repeat the request with that ticket as a further value; the tidemark command does this itself", commandName, Header, noTicket)
}

// AppendOutgoing adds tickets to the metadata of a client's context.
func AppendOutgoing(ctx context.Context, tickets []string) context.Context {
	pairs := make([]string, 0, 2*len(tickets))
	for _, ticket := range tickets {
		pairs = append(pairs, Header, ticket)
	}
	return metadata.AppendToOutgoingContext(ctx, pairs...)
}

// WithIncoming returns a server's context whose caller has sent tickets.
func WithIncoming(ctx context.Context, tickets []string) context.Context {
	incoming, _ := metadata.FromIncomingContext(ctx)
	return metadata.NewIncomingContext(ctx, metadata.Join(incoming, metadata.MD{Header: tickets}))
}

// FindTicket returns the ticket with which err refuses a command.
func FindTicket(err error) (ticket string, isFound bool) {
	refusal, hasCode := errors.AsType[*meta.Error](err)
	if !hasCode || refusal.Code != meta.CodeUnavailable {
		return "", false
	}
	encoded, isFound := bytes.CutPrefix(refusal.Key, []byte(errorKeyPrefix))
	return string(encoded), isFound
}

type callerCheckKey struct{}

// WithCallerCheck returns a server's context in which RunCall uses a ticket only if isWaiting, called after its issue, returns true.
// Any command that the caller begins after giving up then gets a later ticket, as if the caller had obtained this one itself.
func WithCallerCheck(ctx context.Context, isWaiting func(context.Context) bool) context.Context {
	return context.WithValue(ctx, callerCheckKey{}, isWaiting)
}

func isCallerWaiting(ctx context.Context) bool {
	isWaiting, hasCheck := ctx.Value(callerCheckKey{}).(func(context.Context) bool)
	return ctx.Err() == nil && (!hasCheck || isWaiting(ctx))
}

// RunCall repeats attempt until it is not refused with a ticket. attempt sends tickets as the values of Header.
// Once a ticket has been sent, the command may take effect, so a call without a definite answer fails with meta.CodeOutcomeUnknown.
func RunCall(ctx context.Context, attempt func(tickets []string) error) error {
	for tickets := []string{noTicket}; ; {
		err := attempt(tickets)
		ticket, isRefused := FindTicket(err)
		if isRefused && isCallerWaiting(ctx) {
			issuer, _, _ := strings.Cut(ticket, separator)
			isOutdated := func(other string) bool { return strings.HasPrefix(other, issuer+separator) }
			tickets = append(slices.DeleteFunc(slices.Clone(tickets), isOutdated), ticket)
			continue
		}
		failure, hasCode := errors.AsType[*meta.Error](err)
		switch {
		case len(tickets) > 1 && err != nil && !hasCode:
			return newUnknownOutcomeError(err.Error())
		case len(tickets) > 1 && err != nil && (failure.Code == meta.CodeUnavailable || failure.Code == meta.CodeOverloaded):
			return newUnknownOutcomeError(failure.Message)
		case isRefused:
			return meta.NewError(meta.CodeUnavailable, "the command was canceled or timed out before it began")
		}
		return err
	}
}

func newUnknownOutcomeError(cause string) error {
	return meta.NewError(meta.CodeOutcomeUnknown, "the command may or may not take effect: %s", cause)
}
