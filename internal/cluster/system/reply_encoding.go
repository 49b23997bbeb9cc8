package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func (r *reply) encodeReply() []byte {
	return wire.AppendProto(nil, &controlv1.AgentReply{
		DestinationNodeId:  uint32(r.destination),
		LeaderNodeId:       uint32(r.leader),
		Term:               uint64(r.term),
		View:               r.view.toProto(),
		Redundancy:         r.redundancy.toProto(),
		Outcome:            uint32(r.outcome),
		Incarnation:        uint64(r.incarnation),
		Record:             r.record.ToProto(),
		Time:               convertTimeSample(r.time),
		PermittedThreshold: int64(r.permittedThreshold),
		BatchId:            uint64(r.batchID),
		FirstRangeId:       uint64(r.firstRangeID),
		Entries:            wire.EncodeSequence(r.entries, meta.RangeInfo.AppendTo),
		UnchangedRangeIds:  wire.ConvertInts[uint64](r.unchangedIDs),
		OmittedCount:       r.omittedCount,
		KeyEntries:         wire.EncodeSequence(r.keyEntries, meta.RangeInfo.AppendTo),
		Assignments:        wire.ConvertList(r.assignments, convertAssignment),
		MergeOrders:        wire.ConvertList(r.mergeOrders, convertMergeOrder),
	})
}

func decodeReply(payload []byte) (*reply, error) { return wire.DecodeProto(payload, parseReply) }

func parseReply(v *wire.Validator, m *controlv1.AgentReply) *reply {
	return &reply{
		destination:        parseNodeID(v, m.GetDestinationNodeId()),
		leader:             meta.NodeID(m.GetLeaderNodeId()),
		term:               meta.Term(m.GetTerm()),
		view:               parseViewUpdate(v, m.GetView()),
		redundancy:         parseRedundancyReport(v, m.GetRedundancy()),
		outcome:            wire.ParseEnum(v, m.GetOutcome(), outcomeDecommissioned),
		incarnation:        liveness.Incarnation(m.GetIncarnation()),
		record:             liveness.ParseRecord(m.GetRecord()),
		time:               parseTimeSample(m.GetTime()),
		permittedThreshold: hlc.Timestamp(m.GetPermittedThreshold()),
		batchID:            batchID(m.GetBatchId()),
		firstRangeID:       meta.RangeID(m.GetFirstRangeId()),
		entries:            wire.ParseSequence(v, m.GetEntries(), meta.DecodeRangeInfo),
		unchangedIDs:       wire.ConvertInts[meta.RangeID](m.GetUnchangedRangeIds()),
		omittedCount:       m.GetOmittedCount(),
		keyEntries:         wire.ParseSequence(v, m.GetKeyEntries(), meta.DecodeRangeInfo),
		assignments:        wire.ParseList(v, m.GetAssignments(), parseAssignment),
		mergeOrders:        wire.ConvertList(m.GetMergeOrders(), parseMergeOrder),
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
		Replicas:    wire.ParseList(v, m.GetReplicas(), parseNodeID),
		NonVoters:   wire.ParseList(v, m.GetNonVoters(), parseNodeID),
		SplitKey:    m.GetSplitKey(),
		Leaseholder: meta.NodeID(m.GetLeaseholder()),
	}
}
