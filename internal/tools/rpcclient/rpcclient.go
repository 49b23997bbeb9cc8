// Package rpcclient calls the unary gRPC methods of one node, which forwards them where it must.
// Commands that make few calls use it instead of the Go client, which needs a route to every node.
package rpcclient

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// maxResponseBytes exceeds the largest get, with its encoding, and the status of 1,000 nodes.
const maxResponseBytes = 72 << 20

// boilerplateRemover shortens gRPC's description of a failed connection.
var boilerplateRemover = strings.NewReplacer("connection error: desc = ", "", "transport: ", "", "Error while dialing: ", "", `\"`, "'", `"`, "")

// Config says how to reach a node.
type Config struct {
	Address string
	// TLS is nil for a node without TLS.
	TLS   *tls.Config
	Token string
	// Timeout bounds each call. Zero means no bound.
	Timeout time.Duration
	// HasProgressTimeout makes Timeout bound the time without input instead, so that a large reply may take longer.
	HasProgressTimeout bool
	// HasKeepalive ends a call whose node has answered no ping for about 15 s.
	HasKeepalive bool
	// input is set by New.
	input *inputMonitor
}

// Client is a connection to one node. A failed call returns a *meta.Error, or context.Canceled.
type Client struct {
	tidemarkv1.KVClient
	tidemarkv1.AdminClient
	Directory  tidemarkv1.DirectoryClient
	Recovery   tidemarkv1.RecoveryClient
	Backup     controlv1.BackupClient
	connection *grpc.ClientConn
}

// New returns a client that connects at its first call.
func New(config Config) (*Client, error) {
	transportCredentials := insecure.NewCredentials()
	if config.TLS != nil {
		transportCredentials = credentials.NewTLS(config.TLS)
	}
	config.input = &inputMonitor{}
	var keepaliveOption grpc.DialOption = grpc.EmptyDialOption{}
	if config.HasKeepalive {
		keepaliveOption = grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second})
	}
	connection, err := grpc.NewClient("passthrough:///"+config.Address,
		grpc.WithContextDialer(config.input.dialAddress),
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithPerRPCCredentials(apiconvert.Token(config.Token)),
		grpc.WithNoProxy(),
		keepaliveOption,
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithUnaryInterceptor(config.interceptCall))
	if err != nil {
		return nil, err
	}
	return &Client{
		KVClient:    tidemarkv1.NewKVClient(connection),
		AdminClient: tidemarkv1.NewAdminClient(connection),
		Directory:   tidemarkv1.NewDirectoryClient(connection),
		Recovery:    tidemarkv1.NewRecoveryClient(connection),
		Backup:      controlv1.NewBackupClient(connection),
		connection:  connection,
	}, nil
}

// Close closes the connection.
func (c *Client) Close() error { return c.connection.Close() }

func (c Config) interceptCall(
	ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if c.Timeout > 0 {
		var cancel context.CancelFunc
		if c.HasProgressTimeout {
			ctx, cancel = c.input.applyTimeout(ctx, c.Timeout)
		} else {
			ctx, cancel = context.WithTimeout(ctx, c.Timeout)
		}
		defer cancel()
	}
	// At a timeout, gRPC would not say that it has waited for DNS.
	if err := resolver.WaitForAddress(ctx, c.Address); err != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
		return &ConnectError{Address: c.Address, Reason: err.Error()}
	}
	return commandticket.RunCall(ctx, func(tickets []string) error {
		var remote peer.Peer
		err := invoke(commandticket.AppendOutgoing(ctx, tickets), method, request, response, connection, append(options, grpc.Peer(&remote))...)
		return c.convertError(ctx, err, remote.Addr != nil, isWrite(method, request))
	})
}

func (c Config) convertError(ctx context.Context, err error, isSent, isWrite bool) error {
	if err == nil {
		return nil
	}
	hasTimedOut := errors.Is(context.Cause(ctx), context.DeadlineExceeded)
	if hasTimedOut && status.Code(err) == codes.Canceled {
		err = status.FromContextError(context.DeadlineExceeded).Err()
	}
	failure := apiconvert.FromStatus(err)
	isAnswered := len(status.Convert(err).Details()) > 0 || failure.Code != meta.CodeUnavailable
	switch {
	case isAnswered:
		return failure
	case isSent && isWrite:
		return meta.NewError(meta.CodeOutcomeUnknown, "%s did not answer, so the write may or may not take effect: %s", c.Address, failure.Message)
	case ctx.Err() == context.Canceled && !hasTimedOut:
		return context.Canceled
	case isSent:
		return meta.NewError(meta.CodeUnavailable, "%s did not answer: %s", c.Address, failure.Message)
	default:
		return &ConnectError{Address: c.Address, Reason: boilerplateRemover.Replace(status.Convert(err).Message())}
	}
}

// isWrite includes the administrative commands, because a node of an earlier release runs them without a ticket.
func isWrite(method string, request any) bool {
	switch method {
	case tidemarkv1.KV_Put_FullMethodName, tidemarkv1.KV_Delete_FullMethodName, tidemarkv1.KV_Write_FullMethodName,
		tidemarkv1.KV_Commit_FullMethodName, tidemarkv1.KV_Increment_FullMethodName, tidemarkv1.KV_DeleteRange_FullMethodName,
		tidemarkv1.Admin_SetSetting_FullMethodName, tidemarkv1.Admin_SetLeasePreference_FullMethodName, tidemarkv1.Admin_SetReadOnlyRegion_FullMethodName,
		tidemarkv1.Admin_Split_FullMethodName, tidemarkv1.Admin_Unsplit_FullMethodName, tidemarkv1.Admin_TransferLease_FullMethodName,
		tidemarkv1.Admin_FinalizeUpgrade_FullMethodName, tidemarkv1.Admin_DecideClockStep_FullMethodName, tidemarkv1.Directory_ReleaseHold_FullMethodName:
		return true
	case tidemarkv1.Admin_Drain_FullMethodName, tidemarkv1.Admin_Decommission_FullMethodName:
		return !request.(interface{ GetIsCheckOnly() bool }).GetIsCheckOnly()
	}
	return false
}

// ConnectError means that a call was not sent. It unwraps to a *meta.Error with CodeUnavailable.
type ConnectError struct {
	Address string
	// Reason is gRPC's description, the only form in which it reports the cause.
	Reason string
}

// IsRefused reports whether nothing listens at the address.
func (e *ConnectError) IsRefused() bool {
	return strings.Contains(e.Reason, syscall.ECONNREFUSED.Error())
}

func (e *ConnectError) Error() string { return e.Unwrap().Error() }

func (e *ConnectError) Unwrap() error {
	return meta.NewError(meta.CodeUnavailable, "cannot connect to %s: %s", e.Address, e.Reason)
}
