package security

import (
	"context"
	"crypto/tls"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/meta"
)

// NewServerOptions returns the transport credentials and the interceptors that enforce policy.
// Clients send a token as the metadata "authorization: Bearer TOKEN".
func (g *Guard) NewServerOptions(policy Policy) []grpc.ServerOption {
	interceptor := grpcInterceptor{guard: g, policy: policy}
	options := []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(interceptor.interceptUnary),
		grpc.ChainStreamInterceptor(interceptor.interceptStream),
	}
	if config := g.NewServerTLSConfig("h2"); config != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(config)))
	}
	return options
}

type grpcInterceptor struct {
	guard  *Guard
	policy Policy
}

func (i grpcInterceptor) interceptUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	role, _, refusal := i.authorizeCall(ctx, info.FullMethod)
	if refusal != nil {
		return nil, convertRefusal(refusal)
	}
	return handler(WithRole(ctx, role), request)
}

func (i grpcInterceptor) interceptStream(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	role, token, refusal := i.authorizeCall(stream.Context(), info.FullMethod)
	if refusal != nil {
		return convertRefusal(refusal)
	}
	return handler(server, &authorizedStream{
		ServerStream: stream, ctx: WithRole(stream.Context(), role), guard: i.guard, role: role, token: token,
	})
}

func (i grpcInterceptor) authorizeCall(ctx context.Context, method string) (role Role, token string, refusal *meta.Error) {
	if i.guard.credentials == nil {
		return RoleNode, "", nil
	}
	required, isListed := i.policy[method]
	if !isListed {
		if required, isListed = i.policy[method[:strings.LastIndexByte(method, '/')+1]]; !isListed {
			return RoleAnonymous, "", newUnlistedError(method)
		}
	}
	if headers := metadata.ValueFromIncomingContext(ctx, "authorization"); len(headers) > 0 {
		token = parseBearerToken(headers[0])
	}
	var state *tls.ConnectionState
	if caller, hasPeer := peer.FromContext(ctx); hasPeer {
		if info, isTLS := caller.AuthInfo.(credentials.TLSInfo); isTLS {
			state = &info.State
		}
	}
	role, refusal = i.guard.authorize(state, token, required)
	return role, token, refusal
}

// authorizedStream carries the caller's role, and ends when the caller's token no longer grants it.
type authorizedStream struct {
	grpc.ServerStream
	ctx   context.Context
	guard *Guard
	role  Role
	token string
}

func (s *authorizedStream) Context() context.Context { return s.ctx }

func (s *authorizedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil || s.token == "" {
		return err
	}
	if _, refusal := s.guard.authorize(nil, s.token, s.role); refusal != nil {
		return convertRefusal(refusal)
	}
	return nil
}

func convertRefusal(refusal *meta.Error) error {
	if refusal.Code == meta.CodeUnauthenticated {
		return status.Error(codes.Unauthenticated, refusal.Message)
	}
	return status.Error(codes.PermissionDenied, refusal.Message)
}
