package security

import (
	"context"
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
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			caller, requestErr := g.AuthorizeContext(ctx, policy, info.FullMethod)
			if requestErr != nil {
				return nil, apiconvert.ToStatus(requestErr)
			}
			return handler(caller.AttachTo(ctx), request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			caller, requestErr := g.AuthorizeContext(stream.Context(), policy, info.FullMethod)
			if requestErr != nil {
				return apiconvert.ToStatus(requestErr)
			}
			caller.sampleWeight = 0 // The calls of a stream inherit its context, and are sampled separately.
			return handler(server, callerStream{stream, caller.AttachTo(stream.Context())})
		}),
	}
}

// callerStream has a context for GetCaller.
type callerStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s callerStream) Context() context.Context { return s.ctx }

// FindMethodRole returns the role that a gRPC method needs.
func (p Policy) FindMethodRole(method string) (required Role, isListed bool) {
	if required, isListed = p[method]; !isListed {
		required, isListed = p[method[:strings.LastIndexByte(method, '/')+1]]
	}
	return required, isListed
}

// AuthorizeCall enforces policy on a call that bypasses the interceptors. authorization is that header's value.
func (g *Guard) AuthorizeCall(origin Origin, authorization string, policy Policy, method string) (Caller, *meta.Error) {
	required, isListed := policy.FindMethodRole(method)
	if !isListed {
		caller, _ := g.identifyCaller(origin, parseBearerToken(authorization))
		return Caller{}, caller.recordDenial(newUnlistedError(method), "operation", method)
	}
	return g.authorizeCaller(origin, parseBearerToken(authorization), required, method)
}

// TryAuthorizeCall is AuthorizeCall for a shortcut that leaves a denial, and its record, to the interceptors.
func (g *Guard) TryAuthorizeCall(origin Origin, authorization string, policy Policy, method string) (_ Caller, isAuthorized bool) {
	required, isListed := policy.FindMethodRole(method)
	caller, requestErr := g.identifyCaller(origin, parseBearerToken(authorization))
	return caller, isListed && requestErr == nil && checkRole(caller.Role, required) == nil
}

// AuthorizeContext enforces the role of method on the caller of a gRPC handler.
func (g *Guard) AuthorizeContext(ctx context.Context, policy Policy, method string) (Caller, *meta.Error) {
	var authorization string
	if g.credentials != nil {
		if headers := metadata.ValueFromIncomingContext(ctx, "authorization"); len(headers) > 0 {
			authorization = headers[0]
		}
	}
	var origin Origin
	if caller, hasPeer := peer.FromContext(ctx); hasPeer {
		origin.Address = caller.Addr
		if info, isTLS := caller.AuthInfo.(credentials.TLSInfo); isTLS {
			origin.TLS = new(info.State)
		}
	}
	return g.AuthorizeCall(origin, authorization, policy, method)
}
