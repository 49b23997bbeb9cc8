package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func (r *request) encodeRequest() []byte {
	message := &controlv1.AgentRequest{OriginNodeId: uint32(r.origin), ViewVersion: uint64(r.viewVersion)}
	if !r.isHeartbeat {
		message.Content = &controlv1.AgentRequest_Batch{Batch: r.batch.toProto()}
		return wire.AppendProto(nil, message)
	}
	message.Content = &controlv1.AgentRequest_Heartbeat{Heartbeat: &controlv1.HeartbeatRequest{
		Heartbeat:           r.heartbeat.toProto(),
		AcknowledgedCounter: uint64(r.acknowledgedCounter),
		StoreId:             r.storeID.toProto(),
		CannotWrite:         r.cannotWrite,
		SentAt:              int64(r.sentAt),
		Clocks:              r.clocks.ToProto(),
		Redundancy:          r.redundancy.toProto(),
		Collection:          convertCollectionReport(r.collection),
		Hints:               r.hints.toProto(),
		EpochEnds:           wire.ConvertList(r.epochEnds, epochEndRequest.toProto),
	}}
	return wire.AppendProto(nil, message)
}

func decodeRequest(payload []byte) (*request, error) { return wire.DecodeProto(payload, parseRequest) }

func parseRequest(v *wire.Validator, message *controlv1.AgentRequest) *request {
	origin, viewVersion := parseNodeID(v, message.GetOriginNodeId()), ViewVersion(message.GetViewVersion())
	if batch := message.GetBatch(); batch != nil {
		return &request{origin: origin, viewVersion: viewVersion, batch: parseDirectoryBatch(v, batch)}
	}
	m := message.GetHeartbeat()
	v.Require(m.GetHeartbeat().GetNodeId() == message.GetOriginNodeId())
	return &request{
		origin:              origin,
		viewVersion:         viewVersion,
		isHeartbeat:         true,
		heartbeat:           parseHeartbeat(v, m.GetHeartbeat()),
		acknowledgedCounter: meta.DiskCounter(m.GetAcknowledgedCounter()),
		storeID:             parseStoreID(v, m.GetStoreId()),
		cannotWrite:         m.GetCannotWrite(),
		sentAt:              hlc.Instant(m.GetSentAt()),
		clocks:              clustertime.ParseReport(m.GetClocks()),
		redundancy:          parseRedundancyReport(v, m.GetRedundancy()),
		collection:          parseCollectionReport(m.GetCollection()),
		hints:               parsePlacementHints(v, m.GetHints()),
		epochEnds:           wire.ParseList(v, m.GetEpochEnds(), parseEpochEndRequest),
	}
}

func (c heartbeatCommand) toProto() *controlv1.Heartbeat {
	return &controlv1.Heartbeat{
		NodeId:            uint32(c.nodeID),
		Incarnation:       uint64(c.heartbeat.Incarnation),
		BootCounter:       uint64(c.heartbeat.BootCounter),
		Counter:           uint64(c.heartbeat.Counter),
		Expiration:        int64(c.heartbeat.Expiration),
		HeldEpoch:         uint64(c.heldEpoch),
		Address:           c.address,
		HttpAddress:       c.httpAddress,
		Zone:              c.zone,
		FirstEpoch:        uint64(c.firstEpoch),
		IsDraining:        c.isDraining,
		ReplicaCount:      int64(c.report.load.ReplicaCount),
		LeaseCount:        int64(c.report.load.LeaseCount),
		RequestsPerSecond: c.report.load.RequestsPerSecond,
		IsDiskLow:         c.report.load.IsDiskLow,
		Versions:          c.versions.ToProto(),
	}
}

func parseHeartbeat(v *wire.Validator, m *controlv1.Heartbeat) heartbeatCommand {
	return heartbeatCommand{
		nodeID: parseNodeID(v, m.GetNodeId()),
		heartbeat: liveness.Heartbeat{
			Incarnation: liveness.Incarnation(m.GetIncarnation()),
			BootCounter: meta.DiskCounter(m.GetBootCounter()),
			Counter:     meta.DiskCounter(m.GetCounter()),
			Expiration:  hlc.Timestamp(m.GetExpiration()),
		},
		heldEpoch:   meta.Epoch(m.GetHeldEpoch()),
		address:     m.GetAddress(),
		httpAddress: m.GetHttpAddress(),
		zone:        m.GetZone(),
		firstEpoch:  meta.Epoch(m.GetFirstEpoch()),
		isDraining:  m.GetIsDraining(),
		report: nodeReport{load: meta.NodeLoad{
			ReplicaCount:      int(m.GetReplicaCount()),
			LeaseCount:        int(m.GetLeaseCount()),
			RequestsPerSecond: m.GetRequestsPerSecond(),
			IsDiskLow:         m.GetIsDiskLow(),
		}},
		versions: clusterversion.FromProto(m.GetVersions()),
	}
}

func (r redundancyReport) toProto() *controlv1.RedundancyReport {
	return &controlv1.RedundancyReport{Level: uint32(r.level), ViewVersion: uint64(r.version)}
}

func parseRedundancyReport(v *wire.Validator, m *controlv1.RedundancyReport) redundancyReport {
	return redundancyReport{wire.ParseEnum(v, m.GetLevel(), meta.RedundancyComplete), ViewVersion(m.GetViewVersion())}
}

func convertCollectionReport(report meta.CollectionReport) *controlv1.CollectionReport {
	return &controlv1.CollectionReport{
		HighestThreshold:   int64(report.HighestThreshold),
		RequestedThreshold: int64(report.RequestedThreshold),
		LastExpiry:         int64(report.LastExpiry),
		RetentionNanos:     int64(report.Retention),
		FlagRetentionNanos: int64(report.FlagRetention),
	}
}

func parseCollectionReport(m *controlv1.CollectionReport) meta.CollectionReport {
	return meta.CollectionReport{
		HighestThreshold:   hlc.Timestamp(m.GetHighestThreshold()),
		RequestedThreshold: hlc.Timestamp(m.GetRequestedThreshold()),
		LastExpiry:         hlc.Timestamp(m.GetLastExpiry()),
		Retention:          time.Duration(m.GetRetentionNanos()),
		FlagRetention:      time.Duration(m.GetFlagRetentionNanos()),
	}
}

func (r epochEndRequest) toProto() *controlv1.EpochEndRequest {
	return &controlv1.EpochEndRequest{NodeId: uint32(r.nodeID), Epoch: uint64(r.epoch), WasLive: r.wasLive}
}

func parseEpochEndRequest(v *wire.Validator, m *controlv1.EpochEndRequest) epochEndRequest {
	return epochEndRequest{nodeID: parseNodeID(v, m.GetNodeId()), epoch: meta.Epoch(m.GetEpoch()), wasLive: m.GetWasLive()}
}

func (b *directoryBatch) toProto() *controlv1.DirectoryBatch {
	return &controlv1.DirectoryBatch{
		Id:           uint64(b.id),
		Update:       b.update.toProto(),
		RangeLookups: wire.EncodeSequence(b.lookups, rangeLookup.appendTo),
		KeyLookups:   wire.ConvertList(b.keyLookups, func(key string) []byte { return []byte(key) }),
		MergeReports: wire.ConvertList(b.mergeReports, convertMergeReport),
	}
}

func parseDirectoryBatch(v *wire.Validator, m *controlv1.DirectoryBatch) directoryBatch {
	return directoryBatch{
		id:           batchID(m.GetId()),
		update:       parseDirectoryUpdate(v, m.GetUpdate()),
		lookups:      wire.ParseSequence(v, m.GetRangeLookups(), decodeRangeLookup),
		keyLookups:   wire.ConvertList(m.GetKeyLookups(), func(key []byte) string { return string(key) }),
		mergeReports: wire.ConvertList(m.GetMergeReports(), parseMergeReport),
	}
}

func (c updateDirectoryCommand) toProto() *controlv1.DirectoryUpdate {
	return &controlv1.DirectoryUpdate{Ranges: wire.EncodeSequence(c.ranges, meta.RangeInfo.AppendTo), AllocatesRangeIds: c.allocatesRangeIDs}
}

func parseDirectoryUpdate(v *wire.Validator, m *controlv1.DirectoryUpdate) updateDirectoryCommand {
	return updateDirectoryCommand{wire.ParseSequence(v, m.GetRanges(), meta.DecodeRangeInfo), m.GetAllocatesRangeIds()}
}

func (l rangeLookup) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(buffer, l.rangeID), l.knownVersion)
}

func decodeRangeLookup(decoder *wire.Decoder) rangeLookup {
	return rangeLookup{wire.ReadInt[meta.RangeID](decoder), wire.ReadInt[meta.DescriptorVersion](decoder)}
}
