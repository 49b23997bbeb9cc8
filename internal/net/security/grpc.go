package security

import (
	"context"
	"crypto/tls"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
)

// NewServerOptions returns the interceptors that enforce policy. The server's transport credentials must yield a
// credentials.TLSInfo. Clients send a token as the metadata "authorization: Bearer TOKEN".
func (g *Guard) NewServerOptions(policy Policy) []grpc.ServerOption {
	if g.credentials == nil {
		return nil
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if requestErr := g.AuthorizeContext(ctx, policy, info.FullMethod); requestErr != nil {
				return nil, apiconvert.ToStatus(requestErr)
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if requestErr := g.AuthorizeContext(stream.Context(), policy, info.FullMethod); requestErr != nil {
				return apiconvert.ToStatus(requestErr)
			}
			return handler(server, stream)
		}),
	}
}

// AuthorizeCall enforces policy on a call that bypasses the interceptors. authorization is that header's value.
func (g *Guard) AuthorizeCall(state *tls.ConnectionState, authorization string, policy Policy, method string) *meta.Error {
	required, isListed := policy[method]
	if !isListed {
		if required, isListed = policy[method[:strings.LastIndexByte(method, '/')+1]]; !isListed {
			return newUnlistedError(method)
		}
	}
	_, requestErr := g.authorizeCaller(state, parseBearerToken(authorization), required)
	return requestErr
}

// AuthorizeContext enforces the role of method on the caller of a gRPC handler.
func (g *Guard) AuthorizeContext(ctx context.Context, policy Policy, method string) *meta.Error {
	var authorization string
	if headers := metadata.ValueFromIncomingContext(ctx, "authorization"); len(headers) > 0 {
		authorization = headers[0]
	}
	var state *tls.ConnectionState
	if caller, hasPeer := peer.FromContext(ctx); hasPeer {
		if info, isTLS := caller.AuthInfo.(credentials.TLSInfo); isTLS {
			state = &info.State
		}
	}
	return g.AuthorizeCall(state, authorization, policy, method)
}
