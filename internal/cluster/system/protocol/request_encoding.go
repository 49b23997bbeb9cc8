package protocol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// EncodeRequest returns the payload of r.
func (r *Request) EncodeRequest() []byte {
	message := &controlv1.AgentRequest{OriginNodeId: uint32(r.Origin), ViewVersion: uint64(r.ViewVersion)}
	if !r.IsHeartbeat {
		message.Content = &controlv1.AgentRequest_Batch{Batch: r.Batch.toProto()}
		return wire.AppendProto(nil, message)
	}
	message.Content = &controlv1.AgentRequest_Heartbeat{Heartbeat: &controlv1.HeartbeatRequest{
		Heartbeat:           r.Heartbeat.ToProto(),
		AcknowledgedCounter: uint64(r.AcknowledgedCounter),
		StoreId:             r.StoreID.ToProto(),
		CannotWrite:         r.CannotWrite,
		SentAt:              int64(r.SentAt),
		Clocks:              r.Clocks.ToProto(),
		Redundancy:          r.Redundancy.toProto(),
		Collection:          convertCollectionReport(r.Collection),
		Hints:               r.Hints.toProto(),
		EpochEnds:           wire.ConvertList(r.EpochEnds, EpochEndRequest.toProto),
	}}
	return wire.AppendProto(nil, message)
}

// DecodeRequest is the inverse of Request.EncodeRequest.
func DecodeRequest(payload []byte) (*Request, error) { return wire.DecodeProto(payload, parseRequest) }

func parseRequest(v *wire.Validator, message *controlv1.AgentRequest) *Request {
	origin, viewVersion := codec.ParseNodeID(v, message.GetOriginNodeId()), system.ViewVersion(message.GetViewVersion())
	if batch := message.GetBatch(); batch != nil {
		return &Request{Origin: origin, ViewVersion: viewVersion, Batch: parseDirectoryBatch(v, batch)}
	}
	m := message.GetHeartbeat()
	v.Require(m.GetHeartbeat().GetNodeId() == message.GetOriginNodeId())
	return &Request{
		Origin:              origin,
		ViewVersion:         viewVersion,
		IsHeartbeat:         true,
		Heartbeat:           state.ParseHeartbeat(v, m.GetHeartbeat()),
		AcknowledgedCounter: meta.DiskCounter(m.GetAcknowledgedCounter()),
		StoreID:             system.ParseStoreID(v, m.GetStoreId()),
		CannotWrite:         m.GetCannotWrite(),
		SentAt:              hlc.Instant(m.GetSentAt()),
		Clocks:              clustertime.ParseReport(m.GetClocks()),
		Redundancy:          parseRedundancyReport(v, m.GetRedundancy()),
		Collection:          parseCollectionReport(m.GetCollection()),
		Hints:               parsePlacementHints(v, m.GetHints()),
		EpochEnds:           wire.ParseList(v, m.GetEpochEnds(), parseEpochEndRequest),
	}
}

func (r RedundancyReport) toProto() *controlv1.RedundancyReport {
	return &controlv1.RedundancyReport{Level: uint32(r.Level), ViewVersion: uint64(r.Version)}
}

func parseRedundancyReport(v *wire.Validator, m *controlv1.RedundancyReport) RedundancyReport {
	return RedundancyReport{wire.ParseEnum(v, m.GetLevel(), meta.RedundancyComplete), system.ViewVersion(m.GetViewVersion())}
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

func (r EpochEndRequest) toProto() *controlv1.EpochEndRequest {
	return &controlv1.EpochEndRequest{NodeId: uint32(r.NodeID), Epoch: uint64(r.Epoch), WasLive: r.WasLive}
}

func parseEpochEndRequest(v *wire.Validator, m *controlv1.EpochEndRequest) EpochEndRequest {
	return EpochEndRequest{NodeID: codec.ParseNodeID(v, m.GetNodeId()), Epoch: meta.Epoch(m.GetEpoch()), WasLive: m.GetWasLive()}
}

func (b *DirectoryBatch) toProto() *controlv1.DirectoryBatch {
	return &controlv1.DirectoryBatch{
		Id:           uint64(b.ID),
		Update:       b.Update.ToProto(),
		RangeLookups: wire.EncodeSequence(b.Lookups, RangeLookup.appendTo),
		KeyLookups:   wire.ConvertList(b.KeyLookups, func(key string) []byte { return []byte(key) }),
		MergeReports: wire.ConvertList(b.MergeReports, convertMergeReport),
	}
}

func parseDirectoryBatch(v *wire.Validator, m *controlv1.DirectoryBatch) DirectoryBatch {
	return DirectoryBatch{
		ID:           BatchID(m.GetId()),
		Update:       state.ParseDirectoryUpdate(v, m.GetUpdate()),
		Lookups:      wire.ParseSequence(v, m.GetRangeLookups(), decodeRangeLookup),
		KeyLookups:   wire.ConvertList(m.GetKeyLookups(), func(key []byte) string { return string(key) }),
		MergeReports: wire.ConvertList(m.GetMergeReports(), parseMergeReport),
	}
}

func (l RangeLookup) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(buffer, l.RangeID), l.KnownVersion)
}

func decodeRangeLookup(decoder *wire.Decoder) RangeLookup {
	return RangeLookup{wire.ReadInt[meta.RangeID](decoder), wire.ReadInt[meta.DescriptorVersion](decoder)}
}
