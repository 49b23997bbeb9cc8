package frontend

import (
	"context"
	"errors"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// Static HTTP/2 flow control windows turn off gRPC's bandwidth probes, which cost a round of pings per lone request.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
	maxConcurrentStreams  = 1024
	// writeBufferBytes is the most that one system call sends. A connection holds the buffer only while it writes.
	writeBufferBytes = 64 << 10
	// streamWorkerCount goroutines keep their grown stacks between calls. Further concurrent calls each grow a new one.
	streamWorkerCount = 256
	minPingInterval   = 5 * time.Second
	// maxDataMessageBytes adds the size of the options of each write to the keys and values of a batch.
	maxDataMessageBytes = meta.MaxRequestBytes + 4<<20

	kvService        = "/tidemark.v1.KV/"
	directoryService = "/tidemark.v1.Directory/"
	clusterService   = "/tidemark.v1.Cluster/"
	recoveryService  = "/tidemark.v1.Recovery/"
)

var grpcPolicy = security.Policy{
	"/grpc.health.v1.Health/":                    security.RoleAnonymous,
	"/grpc.reflection.v1.ServerReflection/":      security.RoleReader,
	"/grpc.reflection.v1alpha.ServerReflection/": security.RoleReader,
	kvService:                                        security.RoleWriter,
	tidemarkv1.KV_Get_FullMethodName:                 security.RoleReader,
	tidemarkv1.KV_Count_FullMethodName:               security.RoleReader,
	tidemarkv1.KV_Aggregate_FullMethodName:           security.RoleReader,
	tidemarkv1.KV_Scan_FullMethodName:                security.RoleReader,
	tidemarkv1.KV_Pipeline_FullMethodName:            security.RoleReader, // Each of its calls needs the role of the unary method.
	directoryService:                                 security.RoleReader,
	tidemarkv1.Directory_GetTopology_FullMethodName:  security.RoleMonitor,
	"/tidemark.v1.Admin/":                            security.RoleAdmin,
	tidemarkv1.Admin_GetClusterStatus_FullMethodName: security.RoleMonitor,
	tidemarkv1.Admin_GetNodeStatus_FullMethodName:    security.RoleMonitor,
	tidemarkv1.Admin_ListSettings_FullMethodName:     security.RoleMonitor,
	tidemarkv1.Admin_DiagnoseKey_FullMethodName:      security.RoleReader,
	tidemarkv1.Changes_Watch_FullMethodName:          security.RoleReader,
	tidemarkv1.Changes_Subscribe_FullMethodName:      security.RoleNode,
	clusterService:                                   security.RoleNode,
	"/tidemark.control.v1.Backup/":                   security.RoleAdmin,
	recoveryService:                                  security.RoleAdmin,
}

// grpcServices is registered before the node exists, because a gRPC server takes no service once it runs.
// The interceptors keep calls away from the embedded interfaces until setRunning has filled them.
type grpcServices struct {
	tidemarkv1.KVServer
	tidemarkv1.DirectoryServer
	tidemarkv1.AdminServer
	controlv1.BackupServer
	discovery *discovery.Service
	pipelines *dataservice.PipelineServer
}

func (s *grpcServices) setRunning(running *runningNode, guard *security.Guard) {
	s.KVServer, s.DirectoryServer, s.AdminServer = dataservice.NewKVServer(running.Gateway), running.Admin, running.Admin
	s.BackupServer = running.Backup
	authorize := func(ctx context.Context, method string) (security.Caller, *meta.Error) {
		return guard.AuthorizeContext(ctx, grpcPolicy, method)
	}
	s.pipelines = dataservice.NewPipelineServer(running.Gateway, running.Admin, running.Versions, authorize)
}

func (s *grpcServices) Pipeline(stream tidemarkv1.KV_PipelineServer) error {
	return s.pipelines.ServeStream(stream)
}

// Init is the one method of the Admin service that works before the node runs.
func (s *grpcServices) Init(ctx context.Context, request *tidemarkv1.InitRequest) (*tidemarkv1.InitResponse, error) {
	return s.discovery.Init(ctx, request)
}

func (f *Frontend) createGRPCServer(recovery tidemarkv1.RecoveryServer) {
	f.grpcServer = grpc.NewServer(append(f.guard.NewServerOptions(grpcPolicy),
		grpc.Creds(dispatcherCredentials{insecure.NewCredentials(), f}),
		grpc.ChainUnaryInterceptor(f.auditCall, f.interceptUnary, applyScope),
		grpc.ChainStreamInterceptor(f.interceptStream),
		grpc.ForceServerCodecV2(apiconvert.Codec{}),
		grpc.InTapHandle(inlinegrpc.AttachCall),
		grpc.MaxRecvMsgSize(forward.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxConcurrentStreams),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), // inlinegrpc buffers the input.
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	)...)
	f.services.discovery, f.streamsEnded = f.discovery, make(chan struct{})
	f.health = health.NewServer()
	f.SetServing(false)
	dataservice.RegisterKVServer(f.grpcServer, &f.services)
	tidemarkv1.RegisterDirectoryServer(f.grpcServer, &f.services)
	tidemarkv1.RegisterAdminServer(f.grpcServer, &f.services)
	controlv1.RegisterBackupServer(f.grpcServer, &f.services)
	tidemarkv1.RegisterClusterServer(f.grpcServer, f.discovery)
	tidemarkv1.RegisterRecoveryServer(f.grpcServer, recovery)
	f.registerWatchService()
	healthv1.RegisterHealthServer(f.grpcServer, f.health)
	reflection.Register(f.grpcServer)
}

// SetServing sets the gRPC health of the server and of the KV service.
func (f *Frontend) SetServing(isServing bool) {
	status := healthv1.HealthCheckResponse_NOT_SERVING
	if isServing {
		status = healthv1.HealthCheckResponse_SERVING
	}
	f.health.SetServingStatus("", status)
	f.health.SetServingStatus(tidemarkv1.KV_ServiceDesc.ServiceName, status)
}

// checkRunning refuses the methods that need the node while there is none.
func (f *Frontend) checkRunning(method string) error {
	if f.running.Load() != nil || method == tidemarkv1.Admin_Init_FullMethodName ||
		strings.HasPrefix(method, "/grpc.") || strings.HasPrefix(method, recoveryService) || strings.HasPrefix(method, clusterService) {
		return nil
	}
	return apiconvert.ToStatus(f.names.addCause(f.newNotRunningError()))
}

func (f *Frontend) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if strings.HasPrefix(info.FullMethod, kvService) || apiconvert.HasSendTimestamp(ctx) {
		f.waitForStartup(ctx, MaxStartupWait)
	}
	if err := f.checkRunning(info.FullMethod); err != nil {
		return nil, err
	}
	if info.FullMethod == healthv1.Health_Check_FullMethodName {
		caller, _ := peer.FromContext(ctx)
		f.checkers.recordCheck(caller.Addr.String(), info.FullMethod, time.Now())
	}
	running := f.running.Load()
	if running != nil {
		if err := apiconvert.CheckClusterID(ctx, running.ClusterID); err != nil {
			return nil, err
		}
	}
	if strings.HasPrefix(info.FullMethod, kvService) && !isRead(info.FullMethod) {
		sendTimestamp, requestErr := apiconvert.ParseSendTimestamp(ctx)
		if requestErr == nil {
			ctx, requestErr = dataservice.AdmitWrite(ctx, running.Gateway, inlinegrpc.GetCall(ctx).GetReceiveTime(), sendTimestamp)
		}
		if requestErr != nil {
			return nil, apiconvert.ToStatus(requestErr)
		}
	}
	if isAdministrativeAction(info.FullMethod, request) {
		if inlinegrpc.IsCanceled(ctx) {
			return nil, apiconvert.ToStatus(meta.NewError(meta.CodeUnavailable, "the call was canceled or timed out before the command began"))
		}
		ctx = commandticket.WithCallerCheck(ctx, inlinegrpc.ConfirmCaller)
	}
	response, err := handler(ctx, request)
	if reply, isTopology := response.(*tidemarkv1.GetTopologyResponse); isTopology && err == nil && apiconvert.HasSendTimestamp(ctx) {
		// The clock becomes the send timestamp of a write, so it must be the one that AdmitWrite reads.
		present, requestErr := running.Gateway.WaitForClusterTime(ctx)
		if requestErr != nil {
			return nil, apiconvert.ToStatus(requestErr)
		}
		reply.GetTopology().Clock = int64(present)
	}
	if requestErr, isRequestErr := errors.AsType[*meta.Error](err); isRequestErr {
		return nil, apiconvert.ToStatus(requestErr)
	}
	if sized, hasSize := response.(interface{ SizeVT() int }); hasSize && err == nil {
		// Only a call without effects may fail after its handler has succeeded.
		canRefuse := isRead(info.FullMethod)
		if !inlinegrpc.GetCall(ctx).BeginReply(sized.SizeVT(), canRefuse) {
			return nil, apiconvert.ToStatus(budget.ErrExhausted)
		}
	}
	if info.FullMethod == tidemarkv1.KV_Scan_FullMethodName && err == nil {
		// The rows would otherwise stay in memory for as long as their encoding.
		defer budget.GetReservation(ctx).RecycleRowBuffers()
		encoded, err := apiconvert.Codec{}.Marshal(response)
		return encoded[0], err
	}
	return response, err
}

func isRead(method string) bool {
	role := grpcPolicy[method]
	return role == security.RoleMonitor || role == security.RoleReader || strings.HasPrefix(method, directoryService+"List")
}

// checkMessage runs before a message of messageBytes is received. The interceptors authorize the small ones.
func (f *Frontend) checkMessage(origin security.Origin, client *admission.Conn, method, authorization string, messageBytes int) *meta.Error {
	maxBytes := forward.MaxMessageBytes
	if strings.HasPrefix(method, kvService) || method == tidemarkv1.Changes_Watch_FullMethodName {
		if requestErr := client.ClaimSlot(); requestErr != nil {
			return requestErr
		}
		maxBytes = maxDataMessageBytes
	}
	switch {
	case messageBytes > maxBytes:
		return meta.NewError(meta.CodeInvalidArgument, "the gRPC message has %d bytes, expected at most %d", messageBytes, maxBytes)
	case messageBytes > budget.GuaranteedBytes:
		_, requestErr := f.guard.AuthorizeCall(origin, authorization, grpcPolicy, method)
		return requestErr
	}
	return nil
}

func (f *Frontend) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := f.checkRunning(info.FullMethod); err != nil {
		return err
	}
	if running := f.running.Load(); running != nil {
		if err := apiconvert.CheckClusterID(stream.Context(), running.ClusterID); err != nil {
			return err
		}
	}
	if info.FullMethod == tidemarkv1.KV_Pipeline_FullMethodName || server == f.watches {
		return handler(server, stream) // It repeats its authorization, and ends in a shutdown.
	}
	// A handler that waits for a message ends only with its stream, so after this function has returned.
	result := make(chan error, 1)
	go func() { result <- handler(server, reauthorizedStream{stream, f.guard, info.FullMethod}) }()
	select {
	case err := <-result:
		return err
	case <-f.streamsEnded:
		return apiconvert.ToStatus(meta.NewError(meta.CodeUnavailable, "the node is shutting down"))
	}
}

// reauthorizedStream checks the caller's role at each message, so that a revoked token ends an open stream.
type reauthorizedStream struct {
	grpc.ServerStream
	guard  *security.Guard
	method string
}

func (s reauthorizedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	if _, requestErr := s.guard.AuthorizeContext(s.Context(), grpcPolicy, s.method); requestErr != nil {
		return apiconvert.ToStatus(requestErr)
	}
	return nil
}

// newInlineGetHandler returns the handler of one connection. It repeats the checks of the interceptors.
func (f *Frontend) newInlineGetHandler(origin security.Origin, client *admission.Conn) inlinegrpc.Handler {
	var getter *dataservice.InlineGetter
	return func(reply, request []byte, authorization string) ([]byte, inlinegrpc.DeferFunc) {
		running := f.running.Load()
		if running == nil || client.ClaimSlot() != nil {
			return nil, nil
		}
		caller, isAuthorized := f.guard.TryAuthorizeCall(origin, authorization, grpcPolicy, tidemarkv1.KV_Get_FullMethodName)
		if !isAuthorized {
			return nil, nil
		}
		if getter == nil {
			getter = running.Data.NewInlineGetter(running.Gateway)
		}
		return getter.AppendResponse(reply, request, &caller)
	}
}

// dispatcherCredentials tells gRPC about the TLS session that the dispatcher has terminated,
// and puts the inline path for gets between the connection and gRPC.
type dispatcherCredentials struct {
	credentials.TransportCredentials
	frontend *Frontend
}

func (c dispatcherCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	tlsState, client := conn.(*acceptedConn).tlsState, admission.FindConn(conn)
	origin := conn.(*acceptedConn).getOrigin()
	conn = inlinegrpc.NewConn(conn, inlinegrpc.Config{
		Method:       tidemarkv1.KV_Get_FullMethodName,
		StreamMethod: tidemarkv1.KV_Pipeline_FullMethodName,
		Handle:       c.frontend.newInlineGetHandler(origin, client),
		CheckMessage: func(method, authorization string, messageBytes int) (bool, *meta.Error) {
			isWrite := strings.HasPrefix(method, kvService) && !isRead(method)
			return isWrite, c.frontend.checkMessage(origin, client, method, authorization, messageBytes)
		},
		Memory: c.frontend.gatewayMemory,
	})
	if tlsState != nil {
		return conn, credentials.TLSInfo{State: *tlsState}, nil
	}
	return c.TransportCredentials.ServerHandshake(conn)
}
