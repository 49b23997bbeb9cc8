package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// announceTimeout bounds how long an unreachable seed delays the restart of a node that knows others.
	announceTimeout    = time.Second
	announceInterval   = 200 * time.Millisecond
	attemptsPerWarning = 50
	// divergenceTimeout bounds how long an unreachable node delays the exit of a diverged one.
	divergenceTimeout = 3 * time.Second
)

// AnnounceResult holds the node records that the seeds have beyond a node's own.
type AnnounceResult struct {
	// View is the newest one known.
	View *system.View
	// MovedNodes have only ID, Region and Address set. The system group may not have recorded the addresses yet.
	MovedNodes []meta.NodeRecord
	// views has that of each response. A sole voter and its copy have separate versions, so View need not show the copy.
	views []*system.View
	// isConfirmed is true if a seed belongs to the node's cluster.
	isConfirmed bool
}

// listOtherAddresses returns the addresses that the responses have for the node of stored, other than its own.
func (r *AnnounceResult) listOtherAddresses(stored meta.NodeRecord) (addresses []string) {
	for _, view := range r.views {
		if record, isKnown := view.GetNode(stored.ID); isKnown && record.Address != stored.Address && !slices.Contains(addresses, record.Address) {
			addresses = append(addresses, record.Address)
		}
	}
	return addresses
}

// AnnounceSelf tells the seeds where the node runs, so that a cluster recovers even if all its addresses
// have changed. It fails if a seed belongs to another cluster and none to the node's own, or if one is in a later generation,
// or with system.ErrDuplicateNode.
//
// Before the start of a node that knows of no verifier, it waits until all seeds have answered or one names a verifier.
// The data directory may be a copy from before the cluster grew, and only the seeds can be its verifiers.
func (s *Service) AnnounceSelf(ctx context.Context, nodeID meta.NodeID, view *system.View) (AnnounceResult, error) {
	_, running := s.getState()
	stored, _ := view.GetNode(nodeID)
	// A copy that knows neither a seed nor a node contacts nobody.
	if len(view.Nodes) > 1 && stored.Address != s.config.Self.Address || running == nil && len(s.listSeeds()) > 0 {
		if err := s.checkDuplicate(ctx, stored.Address); err != nil {
			return AnnounceResult{View: view}, err
		}
	}
	for attemptCount := 0; ; attemptCount++ {
		result, failures, err := s.announceOnce(ctx, nodeID, view)
		isRestart := running == nil && !s.config.IsRecovered
		isAnswered := !result.View.IsSoleNode(nodeID) || len(failures) == 0
		if err == nil && isRestart && isAnswered && result.View.IsFirstRequiredMember(nodeID) && len(s.listSeeds()) > 0 {
			err = s.addViewsOfAnnouncers(ctx, &result)
		}
		// The seeds may all have moved since the start, and the peers refuse a process whose copy has taken over.
		if err == nil && running != nil && !result.isConfirmed {
			err = s.addViews(ctx, listMemberAddresses(view), view.Version, &result)
		}
		for _, address := range result.listOtherAddresses(stored) {
			err = cmp.Or(err, s.checkDuplicate(ctx, address))
		}
		err = cmp.Or(err, s.checkRecordedAddress(stored, result.View))
		if err != nil || !isRestart || isAnswered {
			return result, err
		}
		const reason = "waiting for the --join addresses, because the data directory knows no other node and may be an old copy; " +
			"if this is the only node, start it without --join"
		if s.waitReason.Store(new(reason)); attemptCount%attemptsPerWarning == 0 {
			s.config.Logger.Warn(reason, "error", errors.Join(failures...))
		}
		if err := retry.SleepFor(ctx, announceInterval); err != nil {
			return result, err
		}
	}
}

// announceOnce also returns the failures of the seeds that have not answered.
func (s *Service) announceOnce(ctx context.Context, nodeID meta.NodeID, view *system.View) (_ AnnounceResult, failures []error, _ error) {
	clusterID, _ := s.getState()
	request := &tidemarkv1.AnnounceRequest{ClusterId: clusterID, Generation: uint32(s.GetGeneration()), ViewVersion: uint64(view.Version), Address: s.config.Self.Address}
	if view.IsFirstRequiredMember(nodeID) {
		request.ViewVersion = 0 // A copy that has run alone has versions of its own.
	}
	record, _ := view.GetNode(nodeID)
	if record.Address != s.config.Self.Address {
		request.MovedNode = apiconvert.EncodeNode(meta.NodeRecord{ID: nodeID, Region: record.Region, Address: s.config.Self.Address})
	}
	result := AnnounceResult{View: view}
	local, _ := s.Announce(ctx, request)
	result.addResponse(local)

	announceCtx, cancel := retry.WithTimeoutExcludingPauses(ctx, announceTimeout)
	defer cancel()
	responses, failures := callAddresses(announceCtx, s, s.listSeeds(), tidemarkv1.ClusterClient.Announce, request)
	var mismatch error
	hasUnknownSeed := false
	for address, response := range responses {
		if response.GetClusterId() == clusterID {
			if response.GetGeneration() > request.GetGeneration() {
				return result, failures, system.NewLostNodeError(meta.ClusterGeneration(response.GetGeneration()))
			}
			result.isConfirmed = true
			result.addResponse(response)
		} else if response.GetClusterId() != "" && !s.isUncommittedPeer(view, response.GetAddress(), response.GetClusterId()) {
			isFormerPeer := func(record meta.NodeRecord) bool {
				return record.CanBeVerifier() && record.Address == response.GetAddress()
			}
			hasUnknownSeed = hasUnknownSeed || !slices.ContainsFunc(view.Nodes, isFormerPeer)
			mismatch = fmt.Errorf("the data directory belongs to cluster %s, but the --join address %s belongs to another cluster, %s",
				clusterID, address, response.GetClusterId())
		}
	}
	// One peer's machine in another cluster is that machine's fault, and must not stop this node.
	// Right after a recovery under a new cluster ID, the seeds may not have committed it yet.
	if result.isConfirmed || mismatch == nil || s.config.IsRecovered || !hasUnknownSeed && !s.isClusterReplaced(ctx, view) {
		return result, failures, nil
	}
	return result, failures, mismatch
}

// isUncommittedPeer reports whether address, which answers with clusterID, is that of a node that has yet to commit this node's recovery.
// The cluster from which the copies were taken has that ID too, but other addresses.
func (s *Service) isUncommittedPeer(view *system.View, address, clusterID string) bool {
	return slices.Contains(s.config.FormerClusterIDs, clusterID) && slices.ContainsFunc(view.Nodes, func(record meta.NodeRecord) bool {
		return record.Address == address && !record.IsRevocationEffective()
	})
}

func listMemberAddresses(view *system.View) (addresses []string) {
	for _, nodeID := range view.ListMembers() {
		addresses = append(addresses, view.Nodes[nodeID-1].Address)
	}
	return addresses
}

// isClusterReplaced reports whether other clusters run at the addresses of most of the system group's members.
func (s *Service) isClusterReplaced(ctx context.Context, view *system.View) bool {
	addresses := listMemberAddresses(view)
	ctx, cancel := retry.WithTimeoutExcludingPauses(ctx, announceTimeout)
	defer cancel()
	clusterID, _ := s.getState()
	responses, _ := callAddresses(ctx, s, addresses, tidemarkv1.ClusterClient.Probe, &tidemarkv1.ProbeRequest{})
	maps.DeleteFunc(responses, func(address string, response *tidemarkv1.ProbeResponse) bool {
		return response.GetClusterId() == "" || response.GetClusterId() == clusterID || s.isUncommittedPeer(view, address, response.GetClusterId())
	})
	return 2*len(responses) > len(addresses)
}

func (r *AnnounceResult) addResponse(response *tidemarkv1.AnnounceResponse) {
	// Records are never deleted, so their number also orders a view of the cluster after that of a copy which has run alone.
	view, err := system.DecodeView(response.GetView())
	if err == nil {
		r.views = append(r.views, view)
	}
	if err == nil && cmp.Or(cmp.Compare(len(view.Nodes), len(r.View.Nodes)), cmp.Compare(view.Version, r.View.Version)) > 0 {
		r.View = view
	}
	for _, moved := range response.GetMovedNodes() {
		r.MovedNodes = append(r.MovedNodes, meta.NodeRecord{
			ID: meta.NodeID(moved.GetId()), Region: meta.Region(moved.GetRegion()), Address: moved.GetAddress(),
		})
	}
}

// AnnounceDivergence tells the seeds and the nodes at peerAddresses that nodeID has stopped with system.ErrDiverged.
func (s *Service) AnnounceDivergence(ctx context.Context, nodeID meta.NodeID, peerAddresses []string) {
	clusterID, _ := s.getState()
	request := &tidemarkv1.AnnounceRequest{ClusterId: clusterID, Generation: uint32(s.GetGeneration()), DivergedNodeId: uint32(nodeID), Address: s.config.Self.Address}
	addresses := slices.DeleteFunc(slices.Concat(s.listSeeds(), peerAddresses), func(address string) bool { return address == s.config.Self.Address })
	ctx, cancel := retry.WithTimeoutExcludingPauses(ctx, divergenceTimeout)
	defer cancel()
	if responses, failures := callAddresses(ctx, s, addresses, tidemarkv1.ClusterClient.Announce, request); len(responses) == 0 {
		s.config.Logger.Warn("cannot tell the cluster that this node has stopped; decommission it", "node", nodeID, "error", errors.Join(failures...))
	}
}

// Announce implements tidemarkv1.ClusterServer.
func (s *Service) Announce(_ context.Context, request *tidemarkv1.AnnounceRequest) (*tidemarkv1.AnnounceResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &tidemarkv1.AnnounceResponse{ClusterId: s.clusterID, Generation: uint32(s.generation), Address: s.config.Self.Address}
	if (s.clusterID == "" || s.config.ClusterID == request.GetClusterId()) && request.GetAddress() != "" {
		s.announcements.addValue(request.GetAddress(), request)
	}
	if request.GetClusterId() != s.clusterID || request.GetGeneration() != response.GetGeneration() {
		return response, nil
	}
	if moved := request.GetMovedNode(); moved.GetId() != 0 {
		s.movedNodes.addValue(meta.NodeID(moved.GetId()), moved)
	}
	response.MovedNodes = s.movedNodes.listValues()
	view := s.config.StoredView
	if s.running != nil {
		view = s.running.GetView()
		// A copy at another address is no evidence that the node's current disk is lost.
		nodeID := meta.NodeID(request.GetDivergedNodeId())
		if record, isKnown := view.GetNode(nodeID); isKnown && record.Address == request.GetAddress() {
			s.running.ReportDivergence(nodeID)
		}
	}
	if view != nil && view.Version > system.ViewVersion(request.GetViewVersion()) {
		response.View = view.Encode()
	}
	return response, nil
}
