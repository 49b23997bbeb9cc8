package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// statusTimeout bounds the wait for one node's status.
const statusTimeout = 2 * time.Second

// GetNodeStatus implements tidemarkv1.AdminServer.
func (s *Service) GetNodeStatus(ctx context.Context, request *tidemarkv1.GetNodeStatusRequest) (*tidemarkv1.GetNodeStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := s.config.FetchStoreStatus(ctx)
	if err != nil {
		return nil, meta.NewError(meta.CodeUnavailable, "the store of node %d does not answer: %v", s.config.NodeID, err)
	}
	response := &tidemarkv1.GetNodeStatusResponse{Status: s.encodeNodeStatus(status)}
	if s.config.Node.Member.GetLeader() == s.config.NodeID {
		var unreachableNodes []meta.NodeID
		for _, nodeID := range request.GetUnreachableNodeIds() {
			unreachableNodes = append(unreachableNodes, meta.NodeID(nodeID))
		}
		getSummary := func(done func(system.Summary, error)) { s.config.Node.Member.GetSummaryWithout(unreachableNodes, done) }
		if summary, err := eventloop.Await(ctx, getSummary); err == nil {
			response.System = encodeSystemStatus(summary)
			s.addBackupStatus(response.GetSystem(), &summary)
		}
	}
	return response, nil
}

func (s *Service) encodeNodeStatus(status store.Status) *tidemarkv1.NodeStatus {
	self, _ := s.config.Node.GetView().GetNode(s.config.NodeID)
	lags := slices.SortedFunc(slices.Values(status.FollowerLags), func(a, b store.LagSample) int { return cmp.Compare(a.Lag, b.Lag) })
	awaited := s.config.Node.ListAwaitedNodes(&status)
	encoded := &tidemarkv1.NodeStatus{
		Node:                 apiconvert.EncodeNode(self),
		Clock:                int64(s.config.Time.ReadWall()),
		Warnings:             listWarnings(status, s.config.Node.IsLive(), awaited),
		ReplicaCount:         uint64(status.ReplicaCount),
		LeaseCount:           uint64(status.LeaseCount),
		WritableLeaseCount:   uint64(status.WritableLeaseCount),
		ActiveReplicaCount:   uint64(status.ActiveCount),
		UnservedReplicaCount: uint64(status.UnservedCount),
		PeerCount:            uint32(status.PeerCount),
		LivePeerCount:        uint32(status.LivePeerCount),
		LagP50:               durationpb.New(getLagQuantile(lags, 0.5)),
		LagP99:               durationpb.New(getLagQuantile(lags, 0.99)),
		LagMax:               durationpb.New(getLagQuantile(lags, 1)),
	}
	if mismatch := s.config.DescribeVersionMismatch(); mismatch != "" {
		// The awaited nodes may be healthy, so the advice to decommission them is left out.
		encoded.Warnings = append([]string{"The node " + mismatch + "."}, listWarnings(status, s.config.Node.IsLive(), nil)...)
	}
	if slices.Contains(placement.ListSpareRegions(s.config.Node.GetView().Nodes), self.Region) {
		encoded.Warnings = append(encoded.Warnings, fmt.Sprintf("Three other regions store the data, so region %q is a spare, and its reads go to them. "+
			"Check --region, or run 'tidemark region add %[1]s --read-only'.", self.Region))
	}
	addDegradation(encoded, encodeDegradation(status.Degradation))
	for _, nodeID := range awaited {
		encoded.AwaitedNodeIds = append(encoded.AwaitedNodeIds, uint32(nodeID))
	}
	encoded.LaggingReplicaCount = uint64(status.CountLaggingReplicas())
	for _, lagging := range status.LaggingRanges {
		encoded.LaggingReplicas = append(encoded.LaggingReplicas, s.encodeReplicaStatus(lagging))
	}
	s.config.DescribeProcess(encoded)
	return encoded
}

func encodeDegradation(degradation *peerhealth.Degradation) *tidemarkv1.Degradation {
	if degradation == nil {
		return nil
	}
	return &tidemarkv1.Degradation{
		Cause: degradation.Cause.String(), Measured: durationpb.New(degradation.Measured),
		PeerMedian: durationpb.New(degradation.PeerMedian), Probation: durationpb.New(degradation.Probation),
		Explanation: fmt.Sprintf("The node is degraded: %v. Leases return once it has been healthy for %v.", degradation, degradation.Probation),
	}
}

func addDegradation(status *tidemarkv1.NodeStatus, degradation *tidemarkv1.Degradation) {
	if degradation != nil {
		status.Degradation, status.Warnings = degradation, append(status.Warnings, degradation.GetExplanation())
	}
}

// getLagQuantile takes samples in ascending order of lag, and returns zero if they cover no replica.
func getLagQuantile(samples []store.LagSample, quantile float64) time.Duration {
	totalCount, seenCount := 0, 0
	for _, sample := range samples {
		totalCount += sample.ReplicaCount
	}
	for _, sample := range samples {
		if seenCount += sample.ReplicaCount; seenCount > 0 && float64(seenCount) >= quantile*float64(totalCount) {
			return sample.Lag
		}
	}
	return 0
}

func listWarnings(status store.Status, isLive bool, awaited []meta.NodeID) (warnings []string) {
	warnIf := func(condition bool, format string, arguments ...any) {
		if condition {
			warnings = append(warnings, fmt.Sprintf(format, arguments...))
		}
	}
	warnIf(len(awaited) > 0, "The node is waiting for nodes %v to confirm that its disk is current. Start them, or decommission those that are lost.", awaited)
	warnIf(!isLive, notLiveWarning)
	warnIf(!status.IsVerified, unverifiedDiskWarning)
	warnIf(!status.IsClockHealthy, "The wall clock differs from the cluster time by %v.", status.WallClockOffset.Round(time.Millisecond))
	warnIf(status.IsDiskLow, "The disk is nearly full, so puts are refused in the ranges that have no majority without it.")
	warnIf(status.IsBelowPlacementReserve && !status.IsDiskLow, "The disk has no space for further replicas, so repairs and decommissions need other nodes.")
	warnIf(status.IsDiskStalled, "A disk sync is stalled.")
	warnIf(status.LivePeerCount < status.PeerCount, "%d of %d peers are silent.", status.PeerCount-status.LivePeerCount, status.PeerCount)
	warnIf(status.UnservedCount > 0, "%d replicas have no live leaseholder.", status.UnservedCount)
	return append(warnings, listTransactionWarnings(&status)...)
}

func encodeSystemStatus(summary system.Summary) *tidemarkv1.SystemStatus {
	encoded := &tidemarkv1.SystemStatus{
		Leader:                    uint32(summary.Leader),
		RangeCount:                uint64(summary.RangeCount),
		UnderReplicatedRangeCount: uint64(summary.UnderReplicatedCount),
		UnavailableRangeCount:     uint64(summary.UnavailableCount),
		DegradedNodes:             map[uint32]*tidemarkv1.Degradation{},
		Upgrade:                   encodeUpgradeStatus(summary.Upgrade),
		Warnings:                  listHealthWarnings(summary.Health),
	}
	for _, node := range summary.Nodes {
		if node.Degradation != nil && node.Record.IsLive {
			encoded.DegradedNodes[uint32(node.Record.ID)] = encodeDegradation(node.Degradation)
		}
	}
	for _, region := range summary.ReadOnlyRegions {
		encoded.ReadOnlyRegions = append(encoded.ReadOnlyRegions, &tidemarkv1.ReadOnlyRegion{Region: string(region.Region), MissingRangeCount: uint64(region.MissingRangeCount)})
	}
	for _, preference := range summary.LeasePreferences {
		encoded.LeasePreferences = append(encoded.LeasePreferences, &tidemarkv1.LeasePreference{Prefix: preference.Prefix, Region: string(preference.Region)})
	}
	return encoded
}
