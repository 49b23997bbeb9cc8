// Package discovery brings nodes into a cluster, through the Cluster gRPC service.
//
// A node without an ID keeps asking its --join addresses to admit it, and those that are waiting too
// remember it as a neighbor. Init walks this graph, reserves every node that it finds, and creates the
// system group on its own disk alone, so that a cluster either exists or does not. The other nodes then
// join it like any later node, except that they receive initial ranges.
package discovery

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Config describes the local node.
type Config struct {
	Self system.JoinRequest
	// ClusterID is empty unless the data directory belongs to a cluster.
	ClusterID  string
	Generation meta.ClusterGeneration
	// GenerationStart is the write lower bound of the recovery that has started Generation, or zero.
	GenerationStart hlc.Timestamp
	Versions        *clusterversion.Tracker
	// ExpectedClusterID is --cluster-id. Unless it is empty, the node creates and joins no other cluster.
	ExpectedClusterID string
	// FormerClusterIDs are those that recoveries have replaced with ClusterID.
	FormerClusterIDs []string
	// HasAdvertised reports whether the data directory has run at an address since the node was last live.
	HasAdvertised func(address string) bool
	// StoredView is that of the data directory, or nil.
	StoredView *system.View
	// IsRecovered is true right after a recover command, which has taken the data directory as current.
	IsRecovered bool
	// SeedAddresses are where the node asks to join, and announces itself.
	SeedAddresses []string
	// MemoryBytes is --memory, which bounds the split keys of Init.
	MemoryBytes int64
	// FormationTimeout bounds the wait of an Init without a deadline for all nodes to join. The cluster exists whether or not they do.
	FormationTimeout time.Duration
	// TLS is used for dialling. Nil means plain TCP.
	TLS    *tls.Config
	Logger *slog.Logger
}

// RunningNode is the local node, once it has started.
type RunningNode struct {
	NodeID           meta.NodeID
	GetLeader        func() meta.NodeID
	IsConnected      func(meta.NodeID) bool
	GetView          func() *system.View
	GetRedundancy    func() meta.Redundancy
	Admit            func(request system.JoinRequest, done func(system.JoinResult, error))
	RetireCopy       func(request system.RetireRequest, done func(error))
	ReportDivergence func(meta.NodeID)
	Forwarder        *forward.Forwarder
}

// Service implements the Cluster service and its callers. It is safe for concurrent use.
type Service struct {
	tidemarkv1.UnimplementedClusterServer
	config    Config
	startTime time.Time
	processID uint64
	// initCommands and reserved are received by JoinCluster.
	initCommands chan initCommand
	reserved     chan struct{}
	// started is closed by SetRunning.
	started chan struct{}
	// initDelayEnded is closed once the process has run for initDelay since startTime.
	initDelayEnded chan struct{}
	// initMutex serializes calls of Init.
	initMutex sync.Mutex
	// waitReason is nil, or says what an operator must do before the node can start.
	waitReason atomic.Pointer[string]

	mutex           sync.Mutex
	clusterID       string
	generation      meta.ClusterGeneration
	generationStart hlc.Timestamp
	running         *RunningNode
	// coordinatorAddress is the last node that reserved this one. No other may do so before reservedUntil.
	coordinatorAddress string
	reservedUntil      time.Time
	neighbors          recentSet[string, string]
	movedNodes         recentSet[meta.NodeID, *tidemarkv1.Node]
	// announcements holds, by address, the callers of Announce while this node belongs to no cluster, or those of the one that it had at its start.
	announcements recentSet[string, *tidemarkv1.AnnounceRequest]
}

// NewService returns the service of a node that has not started yet.
func NewService(config Config) *Service {
	initDelayEnded := make(chan struct{})
	go func() {
		defer close(initDelayEnded)
		_ = retry.SleepExcludingPauses(context.Background(), initDelay) // The context never ends.
	}()
	return &Service{
		initDelayEnded:  initDelayEnded,
		config:          config,
		startTime:       time.Now(),
		processID:       rand.Uint64() | 1,
		initCommands:    make(chan initCommand),
		reserved:        make(chan struct{}, 1),
		started:         make(chan struct{}),
		clusterID:       config.ClusterID,
		generation:      config.Generation,
		generationStart: config.GenerationStart,
	}
}

// SetRunning lets the service admit other nodes. It is called at most once.
func (s *Service) SetRunning(running *RunningNode) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.running = running
	close(s.started)
}

func (s *Service) getState() (clusterID string, running *RunningNode) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clusterID, s.running
}

// GetGeneration returns the node's cluster generation. A node that joins takes that of the cluster.
func (s *Service) GetGeneration() meta.ClusterGeneration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.generation
}

// GetGenerationStart returns Config.GenerationStart. A node that joins takes that of the cluster.
func (s *Service) GetGenerationStart() hlc.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.generationStart
}

func (s *Service) setGeneration(generation meta.ClusterGeneration, start hlc.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.generation, s.generationStart = generation, start
}

// listSeeds returns the seed addresses other than the node's own, with one for each known host of a name.
func (s *Service) listSeeds() []string {
	return slices.DeleteFunc(resolver.Expand(s.config.SeedAddresses), func(address string) bool { return resolver.Unpin(address) == s.config.Self.Address })
}

func encodeCandidate(request system.JoinRequest) *tidemarkv1.Candidate {
	return &tidemarkv1.Candidate{
		StoreId: request.StoreID[:], Region: string(request.Region), Address: request.Address, HttpAddress: request.HTTPAddress, Zone: request.Zone,
	}
}

func decodeCandidate(candidate *tidemarkv1.Candidate) (system.JoinRequest, error) {
	if len(candidate.GetStoreId()) != len(system.StoreID{}) || candidate.GetRegion() == "" || candidate.GetAddress() == "" {
		return system.JoinRequest{}, meta.NewError(meta.CodeInvalidArgument, "candidate {%v} needs a 16-byte store_id, a region and an address", candidate)
	}
	return system.JoinRequest{
		StoreID:     system.StoreID(candidate.GetStoreId()),
		Region:      meta.Region(candidate.GetRegion()),
		Address:     candidate.GetAddress(),
		HTTPAddress: candidate.GetHttpAddress(),
		Zone:        candidate.GetZone(),
	}, nil
}
