package security

import (
	"context"
	"crypto/tls"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/apiconvert"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// NewServerOptions returns the interceptors that enforce policy. The server's transport credentials must yield a
// credentials.TLSInfo. Clients send a token as the metadata "authorization: Bearer TOKEN".
func (g *Guard) NewServerOptions(policy Policy) []grpc.ServerOption {
	if g.credentials == nil {
		return nil
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if refusal := g.authorizeCall(ctx, policy, info.FullMethod); refusal != nil {
				return nil, apiconvert.ToStatus(refusal)
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if refusal := g.authorizeCall(stream.Context(), policy, info.FullMethod); refusal != nil {
				return apiconvert.ToStatus(refusal)
			}
			return handler(server, stream)
		}),
	}
}

func (g *Guard) authorizeCall(ctx context.Context, policy Policy, method string) *meta.Error {
	required, isListed := policy[method]
	if !isListed {
		if required, isListed = policy[method[:strings.LastIndexByte(method, '/')+1]]; !isListed {
			return newUnlistedError(method)
		}
	}
	var token string
	if headers := metadata.ValueFromIncomingContext(ctx, "authorization"); len(headers) > 0 {
		token = parseBearerToken(headers[0])
	}
	var state *tls.ConnectionState
	if caller, hasPeer := peer.FromContext(ctx); hasPeer {
		if info, isTLS := caller.AuthInfo.(credentials.TLSInfo); isTLS {
			state = &info.State
		}
	}
	_, refusal := g.authorizeCaller(state, token, required)
	return refusal
}
