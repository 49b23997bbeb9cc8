package startup

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// RunningNode is what a RecoveryService needs of a node that runs.
type RunningNode struct {
	ID meta.NodeID
	// StartReport returns a report without inventories, and TakeReport a complete one.
	StartReport func() *recovery.Report
	TakeReport  func(context.Context) (*recovery.Report, error)
}

// RecoveryService implements the Recovery service for one attempt to start, in which the node either runs or is suspended.
// The process begins another attempt to change between the two, and the command repeats its calls meanwhile.
type RecoveryService struct {
	tidemarkv1.UnimplementedRecoveryServer
	discovery *discovery.Service
	// running is nil until the node has started.
	running atomic.Pointer[RunningNode]
	// identity is the node's at the start of the attempt.
	identity  datadir.Identity
	directory *datadir.Directory
	versions  *clusterversion.Tracker
	// suspensionRequests, reportRequests and committed are received by the goroutine that runs the node.
	suspensionRequests, reportRequests, committed chan struct{}
	// waitingReport is set after a report request, while the node waits for its --join addresses.
	waitingReport atomic.Pointer[recovery.Report]

	mutex sync.Mutex
	// suspended is nil before the node has been opened, and again after the commit.
	suspended *recovery.SuspendedNode
}

// NewRecoveryService returns a service for the current identity of directory.
func NewRecoveryService(service *discovery.Service, directory *datadir.Directory, versions *clusterversion.Tracker) *RecoveryService {
	return &RecoveryService{
		discovery: service, identity: directory.GetIdentity(), directory: directory, versions: versions,
		suspensionRequests: make(chan struct{}, 1), reportRequests: make(chan struct{}, 1), committed: make(chan struct{}),
	}
}

// SetRunning makes the service answer for a node that has started.
func (s *RecoveryService) SetRunning(running *RunningNode) { s.running.Store(running) }

// GetSuspensionRequests returns the channel on which the recover command asks a running node to stop.
func (s *RecoveryService) GetSuspensionRequests() <-chan struct{} { return s.suspensionRequests }

// NewNotRunningError returns the answer to the requests that need a running node.
func (s *RecoveryService) NewNotRunningError() *meta.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.suspended != nil {
		return meta.NewError(meta.CodeUnavailable, "%s", explainSuspension(s.suspended.GetReport()))
	}
	return s.discovery.NewNotRunningError()
}

func (s *RecoveryService) setSuspended(suspended *recovery.SuspendedNode) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspended = suspended
}

// callSuspended runs call under the mutex, if the node is suspended.
func (s *RecoveryService) callSuspended(call func(*recovery.SuspendedNode) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.running.Load(); running != nil {
		return recovery.NewSupersededAttemptError(running.ID)
	}
	if s.identity.NodeID == 0 {
		return meta.NewError(meta.CodeConditionFailed, "the process at this address has not joined a cluster")
	}
	if s.suspended == nil {
		return s.discovery.NewNotRunningError()
	}
	return call(s.suspended)
}

// sendSignal does nothing if signals is full.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// Inspect implements tidemarkv1.RecoveryServer. It answers a command of any release, which could take an error for a stopped node.
func (s *RecoveryService) Inspect(ctx context.Context, _ *tidemarkv1.InspectRequest) (*tidemarkv1.InspectResponse, error) {
	var report *recovery.Report
	err := s.callSuspended(func(suspended *recovery.SuspendedNode) error {
		report = suspended.GetReport()
		return nil
	})
	// In this order, a node that starts meanwhile does not answer with condition_failed, which means that it has no ID.
	if running := s.running.Load(); running != nil {
		if report, err = running.TakeReport(ctx); err == nil {
			report.Outcome, err = recovery.LoadOutcome(s.directory)
		}
	} else if waiting := s.waitingReport.Load(); waiting != nil {
		report, err = new(*waiting), nil
	} else if s.discovery.IsWaitingForSeeds() {
		sendSignal(s.reportRequests)
	}
	if err != nil {
		return nil, err
	}
	if report.IsCopy || report.IsSuspended {
		addresses := map[meta.NodeID]string{}
		maps.Copy(addresses, report.PeerAddresses)
		maps.Copy(addresses, s.discovery.ListMovedNodes(ctx, report.NodeID, report.View))
		report.PeerAddresses = addresses
	}
	return &tidemarkv1.InspectResponse{Report: recovery.Encode(report), Versions: s.versions.GetRange().ToProto()}, nil
}

// Suspend implements tidemarkv1.RecoveryServer.
func (s *RecoveryService) Suspend(_ context.Context, request *tidemarkv1.SuspendRequest) (*tidemarkv1.SuspendResponse, error) {
	if err := recovery.CheckVersions(clusterversion.FromProto(request.GetVersions()), s.versions.GetRange()); err != nil {
		return nil, err
	}
	attempt, generation := recovery.AttemptID(request.GetAttemptId()), meta.ClusterGeneration(request.GetGeneration())
	if attempt == 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "attempt_id is zero")
	}
	if running := s.running.Load(); running != nil {
		if err := recovery.CheckGeneration(running.StartReport().Identity, generation); err != nil {
			return nil, err
		}
		sendSignal(s.suspensionRequests)
		return nil, meta.NewError(meta.CodeUnavailable, "node %d is stopping", running.ID)
	}
	if s.waitingReport.Load() != nil {
		if err := s.checkGeneration(generation); err != nil {
			return nil, err
		}
		sendSignal(s.suspensionRequests)
	}
	response := &tidemarkv1.SuspendResponse{Versions: s.versions.GetRange().ToProto()}
	return response, s.callSuspended(func(suspended *recovery.SuspendedNode) error {
		report, err := suspended.Suspend(attempt, generation)
		if err == nil {
			response.Report = recovery.Encode(report)
		}
		return err
	})
}

// Stage implements tidemarkv1.RecoveryServer.
func (s *RecoveryService) Stage(_ context.Context, request *tidemarkv1.StageRequest) (*tidemarkv1.StageResponse, error) {
	chunk := recovery.PlanChunk{Offset: request.GetOffset(), Bytes: request.GetChunk(), IsLast: request.GetIsLast()}
	return &tidemarkv1.StageResponse{}, s.callSuspended(func(suspended *recovery.SuspendedNode) error {
		return suspended.Stage(recovery.AttemptID(request.GetAttemptId()), chunk)
	})
}

// Commit implements tidemarkv1.RecoveryServer.
func (s *RecoveryService) Commit(_ context.Context, request *tidemarkv1.CommitRequest) (*tidemarkv1.CommitResponse, error) {
	generation := meta.ClusterGeneration(request.GetGeneration())
	if generation != 0 && generation == s.identity.Generation {
		return &tidemarkv1.CommitResponse{}, nil // The answer to the first call was lost.
	}
	return &tidemarkv1.CommitResponse{}, s.callSuspended(func(suspended *recovery.SuspendedNode) error {
		err := suspended.Commit(recovery.AttemptID(request.GetAttemptId()), generation)
		if err == nil {
			s.suspended = nil
			close(s.committed)
		}
		return err
	})
}

func (s *RecoveryService) checkGeneration(expected meta.ClusterGeneration) error {
	return recovery.CheckGeneration(recovery.Identity{NodeID: s.identity.NodeID, Generation: s.identity.Generation}, expected)
}

// RemoveOutcome implements tidemarkv1.RecoveryServer.
func (s *RecoveryService) RemoveOutcome(_ context.Context, request *tidemarkv1.RemoveOutcomeRequest) (*tidemarkv1.RemoveOutcomeResponse, error) {
	if err := s.checkGeneration(meta.ClusterGeneration(request.GetGeneration())); err != nil {
		return nil, err
	}
	return &tidemarkv1.RemoveOutcomeResponse{}, s.directory.RemoveOutcome()
}
