package admin

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	defaultPageRanges = 1000
	maxPageRanges     = 20_000
	// maxPageKeyBytes keeps a page below gRPC's default message limit of 4 MiB.
	maxPageKeyBytes = 2 << 20
	// listedRangeBytes is what a range takes while its page is built and encoded.
	listedRangeBytes = 1 << 10
)

// GetTopology implements tidemarkv1.DirectoryServer.
func (s *Service) GetTopology(_ context.Context, request *tidemarkv1.GetTopologyRequest) (*tidemarkv1.GetTopologyResponse, error) {
	topology := &tidemarkv1.Topology{
		ClusterId:           s.config.ClusterID,
		Generation:          uint32(s.config.Generation),
		NodeId:              uint32(s.config.NodeID),
		Clock:               int64(hlc.ReadTime(s.config.Node.Clock)),
		SimulatedRoundTrips: apiconvert.EncodeRoundTrips(s.config.RoundTrips),
		ClusterVersion:      uint32(s.config.Node.Member.GetActiveVersion()),
	}
	clock := s.config.Node.Clock
	// The reading precedes the offset, so that the latter is not from before the first sample unless IsClockEstimated.
	reading := hlc.GetForwardedReading(clock, clock.ReadMonotonic())
	topology.IsClockEstimated, topology.TimeOfDayFloor = !reading.HasSample(), int64(reading.MinTimeOfDay)
	if topology.AgeFloor = int64(reading.MinStalenessTimestamp); reading.IsTrusted() {
		topology.AgeClock, topology.AgeExpiration = int64(reading.Time), int64(reading.Expiration)
	}
	view := s.config.Node.GetView()
	topology.Restarts = apiconvert.EncodeRestarts(view.Restarts.AppendReading(reading))
	topology.UnrecordedRestarts = apiconvert.EncodeRestarts(view.ListUnrecordedRestarts(reading))
	if offset := s.config.GetExcessClockOffset(); offset != 0 {
		topology.ExcessClockOffset = durationpb.New(offset)
	}
	if offset := clock.GetTimeOfDayOffset(); offset != 0 {
		topology.TimeOfDayOffset = durationpb.New(offset)
	}
	isLive := s.config.Node.IsLive()
	for _, record := range s.config.Node.GetView().Nodes {
		// Without a majority, the system group cannot record that a node has restarted at another address.
		if !isLive {
			record.Address = cmp.Or(s.config.FindAddress(record.ID), record.Address)
		}
		topology.Nodes = append(topology.Nodes, apiconvert.EncodeNode(record))
	}
	history := apiconvert.GetTopologyHistory(topology)
	history.IsRecorded = view.Restarts.CoversID(history.GetID())
	check := apiconvert.CheckHistory(history, request.GetSeenHistory())
	check.IsRequired = s.config.Node.Member.IsVersionActive(clusterversion.HistoryChecks)
	return &tidemarkv1.GetTopologyResponse{Topology: topology, IsOutdated: !isLive, HistoryCheck: check}, nil
}

// ListRanges implements tidemarkv1.DirectoryServer.
func (s *Service) ListRanges(ctx context.Context, request *tidemarkv1.ListRangesRequest) (*tidemarkv1.ListRangesResponse, error) {
	request = &tidemarkv1.ListRangesRequest{StartKey: request.GetStartKey(), Limit: reservePage(ctx, request.GetLimit())}
	return newCall(s, tidemarkv1.Directory_ListRanges_FullMethodName, request, func(context.Context) (*tidemarkv1.ListRangesResponse, error) {
		return s.listLocalRanges(request)
	}).RunOnMember(ctx)
}

// reservePage returns the size of a page of at most limit ranges. A page above the default size shrinks until the caller has the memory to build it.
func reservePage(ctx context.Context, limit uint32) uint32 {
	limit = min(cmp.Or(limit, defaultPageRanges), maxPageRanges)
	for memory := budget.GetReservation(ctx); memory != nil && limit > defaultPageRanges && !memory.Reserve(int(limit)*listedRangeBytes); {
		limit = max(limit/2, defaultPageRanges)
	}
	return limit
}

func (s *Service) listLocalRanges(request *tidemarkv1.ListRangesRequest) (*tidemarkv1.ListRangesResponse, error) {
	snapshot, isMember := s.config.Node.Member.GetDirectory()
	if !isMember {
		return nil, meta.NewError(meta.CodeUnavailable, "node %d does not hold the range directory", s.config.NodeID)
	}
	page, _ := snapshot.ListPage(request.GetStartKey(), int(request.GetLimit()))
	response := &tidemarkv1.ListRangesResponse{
		Ranges: make([]*tidemarkv1.Range, 0, len(page)), IsOutdated: s.config.Node.Member.IsDirectoryOutdated(),
	}
	keyBytes := 0
	for _, info := range page {
		response.Ranges = append(response.Ranges, apiconvert.EncodeRange(info))
		if keyBytes += len(info.Descriptor.Span.Start) + len(info.Descriptor.Span.End); keyBytes > maxPageKeyBytes {
			break
		}
	}
	return response, nil
}

// lookUpRange returns the directory's entry for key. Just after a split, it waits for the entry to arrive.
func (s *Service) lookUpRange(ctx context.Context, key []byte) (meta.RangeInfo, error) {
	if err := checkKey("key", key); err != nil {
		return meta.RangeInfo{}, err
	}
	for startTime := time.Now(); ctx.Err() == nil && time.Since(startTime) < publicationTimeout; time.Sleep(publicationInterval) {
		response, err := s.ListRanges(ctx, &tidemarkv1.ListRangesRequest{StartKey: key, Limit: 1})
		if err != nil {
			return meta.RangeInfo{}, err
		}
		for _, encoded := range response.GetRanges() {
			if info := apiconvert.DecodeRange(encoded); info.Descriptor.Span.ContainsKey(key) {
				return info, nil
			}
		}
	}
	return meta.RangeInfo{}, meta.NewError(meta.CodeUnavailable, "the range of key %.64q has split, and is not in the directory yet", key)
}
