package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	minJoinInterval = 50 * time.Millisecond
	maxJoinInterval = time.Second
	// maxHeldJoinDuration leaves most of callTimeout for the join itself.
	maxHeldJoinDuration = 5 * time.Second
	// firstJoinTimeout passes over a contact that is cut off from the system group, for which it would search for 10 s.
	firstJoinTimeout = 2 * time.Second
	// waitingLogInterval is the period at which a node says why it has not joined.
	waitingLogInterval = 30 * time.Second
)

// JoinCluster blocks until a cluster admits the node, or until Init is called on it, in which case
// initialize creates the system group. The error is system.ErrStaleDisk if the store ID has been used.
func (s *Service) JoinCluster(ctx context.Context, initialize func(system.InitRequest) (system.JoinResult, error)) (system.JoinResult, error) {
	if err := s.checkAdvertisedAddress(ctx); err != nil {
		return system.JoinResult{}, err
	}
	lastLogTime, isCompatible := time.Now(), map[string]bool{}
	for interval := minJoinInterval; ; interval = min(2*interval, maxJoinInterval) {
		result, err := s.requestJoinFromContacts(ctx, isCompatible)
		if isFinalJoinResult(err) {
			s.setClusterID(result.ClusterID)
			return result, err
		}
		if time.Since(lastLogTime) >= waitingLogInterval {
			lastLogTime = time.Now()
			s.config.Logger.Info("still waiting for init, or for a cluster to admit this node", "reason", err)
		}
		select {
		case command := <-s.initCommands:
			result, err := initialize(command.request)
			s.setClusterID(result.ClusterID)
			command.outcome <- err
			return result, err
		case <-s.reserved:
			interval = minJoinInterval
		case <-time.After(interval):
		case <-ctx.Done():
			return system.JoinResult{}, ctx.Err()
		}
	}
}

func (s *Service) setClusterID(clusterID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if clusterID != "" {
		s.clusterID = clusterID
	}
}

// isFinalJoinResult reports whether asking again cannot change the answer.
func isFinalJoinResult(err error) bool {
	return err == nil || errors.Is(err, system.ErrStaleDisk) || apiconvert.FromStatus(err).Code == meta.CodeInvalidArgument
}

// listContacts returns the node that is running Init, or else the seeds and one neighbor.
// The neighbor is how the only seed finds a cluster that has formed around it. A node without --join joins no cluster.
func (s *Service) listContacts() []string {
	if len(s.config.SeedAddresses) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	contacts := s.listSeeds()
	if neighbors := s.neighbors.listValues(); len(neighbors) > 0 {
		contacts = append(contacts, neighbors[rand.IntN(len(neighbors))])
	}
	switch {
	case s.coordinatorAddress == "":
		return contacts
	case time.Now().Before(s.reservedUntil):
		return []string{s.coordinatorAddress}
	default:
		return append(contacts, s.coordinatorAddress)
	}
}

// requestJoinFromContacts asks one contact at a time, so that the node registers with at most one cluster.
// isCompatible has the contacts that are known to share a cluster version with this node.
func (s *Service) requestJoinFromContacts(ctx context.Context, isCompatible map[string]bool) (system.JoinResult, error) {
	request := &tidemarkv1.JoinRequest{
		Candidate: encodeCandidate(s.config.Self), ClusterId: cmp.Or(s.config.ClusterID, s.config.ExpectedClusterID),
		Versions: s.config.Versions.GetRange().ToProto(),
	}
	var failures []error
	contacts := s.listContacts()
	for index, address := range contacts {
		timeout := callTimeout
		if !isCompatible[address] {
			if index < len(contacts)-1 {
				timeout = firstJoinTimeout
			}
			probed, err := callAddress(ctx, s, address, tidemarkv1.ClusterClient.Probe, &tidemarkv1.ProbeRequest{})
			if err != nil {
				failures = append(failures, err)
				continue
			}
			if err := s.checkProbedVersions(address, probed); err != nil {
				failures = append(failures, s.recordRefusal(err))
				continue
			}
			isCompatible[address] = true
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		response, err := callAddress(callContext, s, address, tidemarkv1.ClusterClient.Join, request)
		cancel()
		if err == nil {
			s.setGeneration(meta.ClusterGeneration(response.GetGeneration()), hlc.Timestamp(response.GetGenerationStart()))
			if err := s.config.Versions.Activate(clusterversion.Version(response.GetActiveVersion())); err != nil {
				return system.JoinResult{}, s.recordRefusal(err)
			}
			return decodeJoinResponse(response)
		}
		if isFinalJoinResult(err) {
			return system.JoinResult{}, err
		}
		if apiconvert.FromStatus(err).Code == meta.CodeConditionFailed {
			err = s.recordRefusal(err)
		}
		failures = append(failures, err)
	}
	if len(failures) == 0 {
		return system.JoinResult{}, errors.New("--join names no other node")
	}
	return system.JoinResult{}, errors.Join(failures...)
}

// recordRefusal shows a failure that an operator can end at the contact, and returns it as one that is not final.
func (s *Service) recordRefusal(err error) error {
	reason := apiconvert.FromStatus(err).Message
	if s.waitReason.Swap(&reason) == nil {
		s.config.Logger.Warn("cannot join the cluster yet", "reason", reason)
	}
	return meta.NewError(meta.CodeUnavailable, "%s", reason)
}

// Join implements tidemarkv1.ClusterServer.
func (s *Service) Join(ctx context.Context, request *tidemarkv1.JoinRequest) (*tidemarkv1.JoinResponse, error) {
	candidate, err := decodeCandidate(request.GetCandidate())
	if err = cmp.Or(err, s.checkVersions(candidate.Address, request.GetVersions())); err != nil {
		return nil, err
	}
	if candidate != s.config.Self { // This node's own call comes from JoinCluster, which has to create the cluster.
		s.waitWhileInitializing(ctx)
	}
	clusterID, running := s.getState()
	if running == nil {
		s.mutex.Lock()
		s.neighbors.addValue(candidate.Address, candidate.Address)
		s.mutex.Unlock()
		return nil, s.NewNotRunningError()
	}
	if !slices.Contains([]string{"", clusterID}, request.GetClusterId()) {
		return nil, meta.NewError(meta.CodeConditionFailed, "the node belongs to cluster %s, and the caller to cluster %s", clusterID, request.GetClusterId())
	}
	return forward.Call[tidemarkv1.JoinResponse]{
		Forwarder: running.Forwarder, Method: tidemarkv1.Cluster_Join_FullMethodName, Request: request,
		RunLocally: func(ctx context.Context) (*tidemarkv1.JoinResponse, error) {
			if err := s.checkGrowth(ctx, running, candidate.Address); err != nil {
				return nil, err
			}
			return s.encodeJoinResponse(eventloop.Await(ctx, func(done func(system.JoinResult, error)) { running.Admit(candidate, done) }))
		},
	}.RunOnLeader(ctx)
}

// waitWhileInitializing holds a call for a while if this node is creating the cluster. All other nodes ask it
// then, and would repeat their calls, each on a new connection, just when it is busiest.
func (s *Service) waitWhileInitializing(ctx context.Context) {
	s.mutex.Lock()
	isCoordinator := s.coordinatorAddress == s.config.Self.Address && time.Now().Before(s.reservedUntil)
	s.mutex.Unlock()
	if isCoordinator {
		select {
		case <-s.started:
		case <-time.After(maxHeldJoinDuration):
		case <-ctx.Done():
		}
	}
}

// NewNotRunningError returns the answer to requests that arrive before the node has started.
func (s *Service) NewNotRunningError() *meta.Error {
	if reason := s.waitReason.Load(); reason != nil {
		return meta.NewError(meta.CodeUnavailable, "the node at %s is starting: %s", s.config.Self.Address, *reason)
	}
	if s.config.ClusterID != "" {
		return meta.NewError(meta.CodeUnavailable, "the node at %s is starting", s.config.Self.Address)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if announcements := s.announcements.listValues(); len(announcements) > 0 {
		return meta.NewError(meta.CodeUnavailable, "the node at %s has not joined a cluster yet; %s", s.config.Self.Address, s.describeAnnouncement(announcements[0]))
	}
	return meta.NewError(meta.CodeUnavailable, `the node at %s has not joined a cluster yet; a new cluster needs "tidemark init"`, s.config.Self.Address)
}

func (s *Service) encodeJoinResponse(result system.JoinResult, err error) (*tidemarkv1.JoinResponse, error) {
	if errors.Is(err, system.ErrStaleDisk) {
		return &tidemarkv1.JoinResponse{IsStoreStale: true}, nil
	} else if err != nil {
		return nil, err
	}
	return &tidemarkv1.JoinResponse{
		ClusterId: result.ClusterID, NodeId: uint32(result.NodeID), View: result.View.Encode(), Ranges: result.EncodedRanges,
		Generation: uint32(s.GetGeneration()), GenerationStart: int64(s.GetGenerationStart()),
		ActiveVersion: uint32(s.config.Versions.GetRange().Min),
	}, nil
}

func decodeJoinResponse(response *tidemarkv1.JoinResponse) (system.JoinResult, error) {
	if response.GetIsStoreStale() {
		return system.JoinResult{}, system.ErrStaleDisk
	}
	view, err := system.DecodeView(response.GetView())
	if err != nil {
		return system.JoinResult{}, fmt.Errorf("decode the reply to Join: %w", err)
	}
	return system.JoinResult{
		ClusterID: response.GetClusterId(), NodeID: meta.NodeID(response.GetNodeId()), View: view, EncodedRanges: response.GetRanges(),
	}, nil
}
