package protocol

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// EncodeReply returns the payload of r.
func (r *Reply) EncodeReply() []byte {
	return wire.AppendProto(nil, &controlv1.AgentReply{
		DestinationNodeId:  uint32(r.Destination),
		LeaderNodeId:       uint32(r.Leader),
		Term:               uint64(r.Term),
		View:               r.View.ToProto(),
		Redundancy:         r.Redundancy.toProto(),
		Outcome:            uint32(r.Outcome),
		Incarnation:        uint64(r.Incarnation),
		Record:             r.Record.ToProto(),
		Time:               convertTimeSample(r.Time),
		PermittedThreshold: int64(r.PermittedThreshold),
		BatchId:            uint64(r.BatchID),
		FirstRangeId:       uint64(r.FirstRangeID),
		Entries:            wire.EncodeSequence(r.Entries, meta.RangeInfo.AppendTo),
		UnchangedRangeIds:  wire.ConvertInts[uint64](r.UnchangedIDs),
		OmittedCount:       r.OmittedCount,
		KeyEntries:         wire.EncodeSequence(r.KeyEntries, meta.RangeInfo.AppendTo),
		Assignments:        wire.ConvertList(r.Assignments, convertAssignment),
		MergeOrders:        wire.ConvertList(r.MergeOrders, convertMergeOrder),
	})
}

// DecodeReply is the inverse of Reply.EncodeReply.
func DecodeReply(payload []byte) (*Reply, error) { return wire.DecodeProto(payload, parseReply) }

func parseReply(v *wire.Validator, m *controlv1.AgentReply) *Reply {
	return &Reply{
		Destination:        codec.ParseNodeID(v, m.GetDestinationNodeId()),
		Leader:             meta.NodeID(m.GetLeaderNodeId()),
		Term:               meta.Term(m.GetTerm()),
		View:               system.ParseViewUpdate(v, m.GetView()),
		Redundancy:         parseRedundancyReport(v, m.GetRedundancy()),
		Outcome:            wire.ParseEnum(v, m.GetOutcome(), OutcomeDecommissioned),
		Incarnation:        liveness.Incarnation(m.GetIncarnation()),
		Record:             liveness.ParseRecord(m.GetRecord()),
		Time:               parseTimeSample(m.GetTime()),
		PermittedThreshold: hlc.Timestamp(m.GetPermittedThreshold()),
		BatchID:            BatchID(m.GetBatchId()),
		FirstRangeID:       meta.RangeID(m.GetFirstRangeId()),
		Entries:            wire.ParseSequence(v, m.GetEntries(), meta.DecodeRangeInfo),
		UnchangedIDs:       wire.ConvertInts[meta.RangeID](m.GetUnchangedRangeIds()),
		OmittedCount:       m.GetOmittedCount(),
		KeyEntries:         wire.ParseSequence(v, m.GetKeyEntries(), meta.DecodeRangeInfo),
		Assignments:        wire.ParseList(v, m.GetAssignments(), parseAssignment),
		MergeOrders:        wire.ConvertList(m.GetMergeOrders(), parseMergeOrder),
	}
}

func convertTimeSample(sample hlc.Sample) *controlv1.TimeSample {
	return &controlv1.TimeSample{
		Time:                  int64(sample.Time),
		StepId:                int64(sample.StepID),
		Expiration:            int64(sample.Expiration),
		MinStalenessTimestamp: int64(sample.MinStalenessTimestamp),
		MinTimeOfDay:          int64(sample.MinTimeOfDay),
		MayLag:                sample.MayLag,
		SentAt:                int64(sample.SentAt),
		HeldNanos:             int64(sample.Held),
		MaxLagNanos:           int64(sample.Uncertainty.MaxLag),
		MaxLeadNanos:          int64(sample.Uncertainty.MaxLead),
		PendingFrom:           int64(sample.PendingStep.From),
		PendingLeadNanos:      int64(sample.PendingStep.Lead),
	}
}

func parseTimeSample(m *controlv1.TimeSample) hlc.Sample {
	return hlc.Sample{
		Reading: hlc.Reading{
			Time:                  hlc.Timestamp(m.GetTime()),
			StepID:                hlc.StepID(m.GetStepId()),
			Expiration:            hlc.Timestamp(m.GetExpiration()),
			MinStalenessTimestamp: hlc.Timestamp(m.GetMinStalenessTimestamp()),
			MinTimeOfDay:          hlc.Timestamp(m.GetMinTimeOfDay()),
			MayLag:                m.GetMayLag(),
		},
		SentAt:      hlc.Instant(m.GetSentAt()),
		Held:        time.Duration(m.GetHeldNanos()),
		Uncertainty: hlc.Uncertainty{MaxLag: time.Duration(m.GetMaxLagNanos()), MaxLead: time.Duration(m.GetMaxLeadNanos())},
		PendingStep: hlc.PendingStep{From: hlc.Timestamp(m.GetPendingFrom()), Lead: time.Duration(m.GetPendingLeadNanos())},
	}
}

func convertAssignment(a meta.Assignment) *controlv1.Assignment {
	return &controlv1.Assignment{
		RangeId:     uint64(a.RangeID),
		Replicas:    wire.ConvertInts[uint32](a.Replicas),
		NonVoters:   wire.ConvertInts[uint32](a.NonVoters),
		Leaseholder: uint32(a.Leaseholder),
		SplitKey:    a.SplitKey,
	}
}

func parseAssignment(v *wire.Validator, m *controlv1.Assignment) meta.Assignment {
	return meta.Assignment{
		RangeID:     meta.RangeID(m.GetRangeId()),
		Replicas:    wire.ParseList(v, m.GetReplicas(), codec.ParseNodeID),
		NonVoters:   wire.ParseList(v, m.GetNonVoters(), codec.ParseNodeID),
		SplitKey:    m.GetSplitKey(),
		Leaseholder: meta.NodeID(m.GetLeaseholder()),
	}
}
