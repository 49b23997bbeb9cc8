// Package dataservice serves reads and writes: per-range requests in the data protocol from this node's store,
// and the public gRPC KV service through a gateway client.
//
// A connection's goroutine reads a batch of requests, answers the small cached reads into one buffer, and writes it.
// That path has no allocation, lock or goroutine switch per read. Everything that waits or takes long leaves it.
package dataservice

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

const defaultMaxPendingBytes = 256 << 20

// Store is the part of store.Store that serves users. Its methods may be called from any goroutine.
type Store interface {
	reader
	ReadPoints(reads []meta.PointRead, output meta.PointWriter)
	CloseTimestamp(read *meta.Read, done func(hlc.Timestamp, *meta.Error))
	ResolveTimestamp(request *meta.Resolve, done func(meta.ResolveResult, *meta.Error))
	StartWrites(calls []meta.WriteCall)
	ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error))
	FindRange(key []byte) (meta.RangeInfo, bool)
}

// Config holds a service's settings and dependencies.
type Config struct {
	// ClusterID and NodeID are compared with what a client expects. An empty ClusterID matches any.
	ClusterID string
	NodeID    meta.NodeID
	Store     Store
	Time      hlc.ClusterSource
	// IsCold is as in dataprotocol.Pong. It may be nil.
	IsCold func() bool
	// GetRestarts, unless nil, returns the restarts in the node's view.
	GetRestarts func() hlc.Restarts
	// Loops polls the busy connections. If it is nil, the service has its own.
	Loops *tickloop.Pool
	// Registerer receives the counters of reads and of transaction steps. It may be nil.
	Registerer prometheus.Registerer
	// WriteLatency observes the seconds that each committed write has spent in the store. It may be nil.
	WriteLatency prometheus.Observer
	// MaxPendingBytes is the limit of the budget.Pool for the requests and replies of all connections. Zero selects 256 MiB.
	MaxPendingBytes int
}

// AuthorizeFunc authenticates a connection by the token of its hello, which may be empty.
// It is called again whenever requests arrive, so that a revoked token stops working.
type AuthorizeFunc func(token string) (security.Caller, *meta.Error)

// AuthorizeGateway is the AuthorizeFunc for a node's gateway, which has already authorized and sampled its callers.
func AuthorizeGateway(string) (security.Caller, *meta.Error) {
	return security.Caller{Role: security.RoleNode}, nil
}

// Service serves per-range requests. It is safe for concurrent use.
type Service struct {
	config           Config
	memory           *budget.Pool
	metrics          *readMetrics
	stepMetrics      *stepMetrics
	backgroundReader closableReader
	largeReads       *flowcontrol.Scheduler
	diskReadTokens   chan struct{}
	diskQueue        blockio.Queue
	loops            *tickloop.Pool
	// deferredGetTokens bounds the workers of InlineGetters.
	deferredGetTokens *semaphore.Weighted
	missWorkers       workerPool
	responders        sync.Pool
	// inlineMemory holds the replies of ReadInline for callers without a reservation.
	inlineMemory budget.Reservation
	// degradedNodes is nil before the first SetDegradedNodes.
	degradedNodes atomic.Pointer[[]meta.NodeID]

	mutex       sync.Mutex
	connections map[*connection]struct{}
	isDraining  bool
	// drained is closed once the service is draining and has no connection.
	drained chan struct{}
}

// New returns a service with no connection.
func New(config Config) *Service {
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, defaultMaxPendingBytes)
	s := &Service{
		config:            config,
		memory:            budget.NewPool(config.MaxPendingBytes),
		metrics:           newReadMetrics(config.Registerer),
		stepMetrics:       newStepMetrics(config.Registerer),
		largeReads:        flowcontrol.NewScheduler(config.Time.ReadMonotonic, processors.GetHalfCount),
		diskReadTokens:    make(chan struct{}, maxDiskReadCount),
		deferredGetTokens: semaphore.NewWeighted(maxDiskReadCount),
		connections:       map[*connection]struct{}{},
		drained:           make(chan struct{}),
	}
	s.loops = cmp.Or(config.Loops, new(tickloop.Pool))
	s.loops.SetPassObserver(tickloop.PassObserver{BeginPass: s.diskQueue.TakeCompletions, FinishPass: s.diskQueue.Submit})
	registerDiskMetrics(config.Registerer, &s.diskQueue)
	registerLoopMetrics(config.Registerer, s.loops)
	s.missWorkers = workerPool{tasks: make(chan func()), stopped: s.drained}
	s.inlineMemory = s.memory.NewShare().NewReservation()
	s.backgroundReader.store = config.Store
	s.responders.New = func() any { return &responder{service: s, store: &s.backgroundReader} }
	return s
}

// ServeConnection serves the data protocol, from its preamble on, until the stream ends. It closes stream.
func (s *Service) ServeConnection(stream net.Conn, authorize AuthorizeFunc) {
	defer stream.Close()
	conn := newConnection(s, stream, authorize)
	defer s.removeConnection(conn)
	defer conn.completions.closeQueue()
	if conn.acceptHello() {
		conn.serveRequests()
	}
}

// Shutdown tells clients to go elsewhere, and waits until they have their replies and disconnect.
// When ctx ends, it closes the remaining connections.
func (s *Service) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	if !s.isDraining {
		s.isDraining = true
		for conn := range s.connections {
			conn.queueGoAway()
		}
		if len(s.connections) == 0 {
			close(s.drained)
		}
	}
	s.mutex.Unlock()
	select {
	case <-s.drained:
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for conn := range s.connections {
			// Closing a TLS connection may block while it sends its last record.
			go conn.stream.Close() //nolint:errcheck // The connection's goroutine sees the result.
		}
	}
}

// Close returns once no read uses the store, whose engine may then be closed. The caller has closed all connections.
func (s *Service) Close() {
	s.Shutdown(context.Background())
	s.backgroundReader.closeReader()
	s.diskQueue.Close()
}

func (s *Service) addConnection(conn *connection) *meta.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		return meta.NewError(meta.CodeUnavailable, "node %d is shutting down", s.config.NodeID)
	}
	s.connections[conn] = struct{}{}
	return nil
}

func (s *Service) removeConnection(conn *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isAdded := s.connections[conn]; isAdded {
		delete(s.connections, conn)
		if s.isDraining && len(s.connections) == 0 {
			close(s.drained)
		}
	}
}

// Connect implements client.LocalNode.
func (s *Service) Connect() net.Conn {
	clientEnd, serviceEnd := net.Pipe()
	go s.ServeConnection(serviceEnd, AuthorizeGateway)
	return clientEnd
}

// ReadInline implements client.LocalNode. It runs large reads too, because the caller has a goroutine to itself.
// It leaves those that need the disk to a connection.
func (s *Service) ReadInline(request *dataprotocol.ReadRequest, buffer []byte, memory *budget.Reservation) ([]byte, bool) {
	inline := s.acquireResponder(cmp.Or(memory, &s.inlineMemory))
	defer s.releaseResponder(inline)
	outcome := inline.tryReadInTurn(request)
	if memory != nil && buffer == nil {
		buffer = dataprotocol.TakePageBuffer(request, len(inline.buffer))
	}
	return append(buffer, inline.buffer...), outcome == outcomeAnswered
}

func (s *Service) acquireResponder(memory *budget.Reservation) *responder {
	replies := s.responders.Get().(*responder)
	replies.memory, replies.freeBytes, replies.mayReadDisk = memory, dataprotocol.MaxBufferBytes, false
	return replies
}

func (s *Service) releaseResponder(replies *responder) {
	replies.resetBuffer()
	replies.memory = nil
	s.responders.Put(replies)
}

// GetMemory returns the pool of Config.MaxPendingBytes.
func (s *Service) GetMemory() *budget.Pool { return s.memory }

// FindRange implements client.LocalNode.
func (s *Service) FindRange(key []byte) (meta.RangeInfo, bool) { return s.config.Store.FindRange(key) }

// addCurrentRange tells a client whose descriptor is outdated about the local range that does hold key.
// After a split, that saves it a request to the directory. The store's error is not modified.
func (s *Service) addCurrentRange(requestErr *meta.Error, key []byte) *meta.Error {
	if requestErr.Code != meta.CodeRangeMismatch && requestErr.Code != meta.CodeNoLocalReplica && len(requestErr.Ranges) > 0 {
		return requestErr
	}
	info, isLocal := s.config.Store.FindRange(key)
	if !isLocal {
		return requestErr
	}
	extended := *requestErr
	extended.Ranges = append([]meta.RangeInfo{info}, requestErr.Ranges...)
	return &extended
}
