package forward

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
)

const (
	forwardedHeader = "tidemark-forwarded"
	// callTimeout outlasts a failover of the system group or of a lease.
	callTimeout = 10 * time.Second
	// hedgeDelay is how long an attempt may be silent before the next candidate is tried beside it.
	hedgeDelay = 400 * time.Millisecond
	// roundTimeout bounds one pass over the candidates, and retryDelay separates two passes.
	roundTimeout = 5 * time.Second
	retryDelay   = 100 * time.Millisecond
)

// IsForwarded reports whether another node has forwarded the call of ctx, and expects a local answer.
func IsForwarded(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, forwardedHeader)) > 0
}

// Call is an idempotent unary call.
type Call[Response any] struct {
	Forwarder *Forwarder
	// Method is the full gRPC method name, and Request its argument.
	Method  string
	Request any
	// RunLocally answers on this node. If the node cannot, its error converts to meta.CodeUnavailable.
	RunLocally func(ctx context.Context) (*Response, error)
}

// RunOnNode makes one attempt on one node.
func (c Call[Response]) RunOnNode(ctx context.Context, nodeID meta.NodeID) (*Response, error) {
	if nodeID == c.Forwarder.config.NodeID {
		return c.RunLocally(ctx)
	}
	connection, err := c.Forwarder.getConnection(nodeID)
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(hedgeDelay, connection.closeIfUnresponsive).Stop()
	response := new(Response)
	ctx = commandticket.AppendOutgoing(metadata.AppendToOutgoingContext(ctx, forwardedHeader, "1"), commandticket.ListIncoming(ctx))
	if err := connection.Invoke(ctx, c.Method, c.Request, response); err != nil {
		return nil, apiconvert.FromStatus(err)
	}
	return response, nil
}

// RunOnLeader runs the call on the system group's leader.
func (c Call[Response]) RunOnLeader(ctx context.Context) (*Response, error) {
	return c.RunOnAny(ctx, "the system group's leader", func(context.Context) ([]meta.NodeID, error) {
		return c.Forwarder.listMembers(c.Forwarder.config.GetLeader()), nil
	})
}

// RunOnMember runs the call on the nearest member of the system group that answers.
func (c Call[Response]) RunOnMember(ctx context.Context) (*Response, error) {
	return c.RunOnAny(ctx, "a member of the system group", func(context.Context) ([]meta.NodeID, error) {
		return c.Forwarder.listMembers(0), nil
	})
}

// RunOnAny tries the candidates in order, repeatedly, until one succeeds or fails with a final error;
// see meta.Error.IsFinal. targetName describes the node that can answer, for the error message.
// It obtains the tickets of package commandticket, unless the caller does that.
func (c Call[Response]) RunOnAny(
	ctx context.Context, targetName string, listCandidates func(context.Context) ([]meta.NodeID, error),
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if IsForwarded(ctx) {
		return c.RunLocally(ctx)
	}
	if len(commandticket.ListIncoming(ctx)) > 0 {
		return c.runRounds(ctx, targetName, listCandidates)
	}
	var response *Response
	err := commandticket.RunCall(ctx, func(tickets []string) (err error) {
		response, err = c.runRounds(commandticket.WithIncoming(ctx, tickets), targetName, listCandidates)
		return err
	})
	return response, err
}

func (c Call[Response]) runRounds(
	ctx context.Context, targetName string, listCandidates func(context.Context) ([]meta.NodeID, error),
) (*Response, error) {
	var cause error
	for {
		var response *Response
		candidates, err := listCandidates(ctx)
		if err == nil {
			response, err = c.runRound(ctx, candidates)
		}
		if isFinal(err) {
			return response, err
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if retry.SleepFor(ctx, retryDelay) != nil {
			return nil, meta.NewError(meta.CodeUnavailable, "no answer from %s: %s", targetName, apiconvert.FromStatus(cause).Message)
		}
	}
}

type outcome[Response any] struct {
	nodeID   meta.NodeID
	response *Response
	err      error
}

// runRound starts the next candidate when an attempt fails or has been unresponsive for hedgeDelay.
// If all fail, it returns the error of the first, since the others mostly say that they are not the right node.
func (c Call[Response]) runRound(ctx context.Context, candidates []meta.NodeID) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	outcomes := make(chan outcome[Response], len(candidates))
	var cause error = meta.NewError(meta.CodeUnavailable, "no candidate is known")
	for startedCount, finishedCount := 0, 0; finishedCount < len(candidates); {
		var hedge <-chan time.Time
		if startedCount < len(candidates) {
			nodeID := candidates[startedCount]
			go func() {
				response, err := c.RunOnNode(ctx, nodeID)
				outcomes <- outcome[Response]{nodeID, response, err}
			}()
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case last := <-outcomes:
			if isFinal(last.err) {
				return last.response, last.err
			}
			if last.nodeID == candidates[0] {
				cause = last.err
			}
			finishedCount++
		case <-hedge:
		}
	}
	return nil, cause
}

func isFinal(err error) bool {
	_, hasTicket := commandticket.FindTicket(err)
	return err == nil || hasTicket || apiconvert.ToUserError(err).IsFinal()
}
