package protocol

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// PlacementHints are the part of a node's meta.NodeLoad that only the leader needs, so they are not logged.
type PlacementHints struct {
	HotRanges               []meta.RangeLoad
	Reads, Bytes            meta.Usage
	IsBelowPlacementReserve bool
	KeptReplicaCount        int
	AwaitedNodes            []meta.NodeID
	Degradation             *peerhealth.Degradation
	Health                  meta.HealthReport
	// IsReceived is false until the leader has had a heartbeat of the node.
	IsReceived bool
}

// NewPlacementHints takes a nil degradation for a healthy node.
func NewPlacementHints(load meta.NodeLoad, degradation *peerhealth.Degradation) PlacementHints {
	return PlacementHints{
		HotRanges: slices.Clone(load.HotRanges), AwaitedNodes: load.AwaitedNodes, IsBelowPlacementReserve: load.IsBelowPlacementReserve,
		KeptReplicaCount: load.KeptReplicaCount, Degradation: degradation, Health: load.Health, Reads: load.Reads, Bytes: load.Bytes,
	}
}

// AddToLoad sets the fields of load that a heartbeat does not log.
func (h *PlacementHints) AddToLoad(load *meta.NodeLoad) {
	load.AwaitedNodes, load.Health, load.KeptReplicaCount = h.AwaitedNodes, h.Health, h.KeptReplicaCount
	load.Reads, load.Bytes = h.Reads, h.Bytes
	load.HotRanges, load.IsBelowPlacementReserve, load.IsDegraded = h.HotRanges, h.IsBelowPlacementReserve, h.Degradation != nil
}

func (h *PlacementHints) toProto() *controlv1.PlacementHints {
	return &controlv1.PlacementHints{
		HotRanges: wire.ConvertList(h.HotRanges, func(load meta.RangeLoad) *controlv1.PlacementHints_RangeLoad {
			return &controlv1.PlacementHints_RangeLoad{RangeId: uint64(load.RangeID), RequestsPerSecond: load.RequestsPerSecond}
		}),
		Reads:                   convertUsage(h.Reads),
		Bytes:                   convertUsage(h.Bytes),
		IsBelowPlacementReserve: h.IsBelowPlacementReserve,
		KeptReplicaCount:        uint32(h.KeptReplicaCount),
		AwaitedNodes:            wire.ConvertInts[uint32](h.AwaitedNodes),
		Degradation:             h.Degradation.ToProto(),
		SilentPeers:             wire.ConvertInts[uint32](h.Health.SilentPeers),
		Faults:                  wire.ConvertList(h.Health.Faults, convertFaultyRanges),
		WritableRanges:          wire.ConvertInts[uint64](h.Health.WritableRanges),
	}
}

func parsePlacementHints(v *wire.Validator, m *controlv1.PlacementHints) PlacementHints {
	return PlacementHints{
		HotRanges: wire.ConvertList(m.GetHotRanges(), func(load *controlv1.PlacementHints_RangeLoad) meta.RangeLoad {
			return meta.RangeLoad{RangeID: meta.RangeID(load.GetRangeId()), RequestsPerSecond: load.GetRequestsPerSecond()}
		}),
		Reads:                   parseUsage(m.GetReads()),
		Bytes:                   parseUsage(m.GetBytes()),
		IsBelowPlacementReserve: m.GetIsBelowPlacementReserve(),
		KeptReplicaCount:        int(m.GetKeptReplicaCount()),
		AwaitedNodes:            wire.ParseList(v, m.GetAwaitedNodes(), codec.ParseNodeID),
		Degradation:             peerhealth.ParseDegradation(v, m.GetDegradation()),
		Health: meta.HealthReport{
			SilentPeers:    wire.ParseList(v, m.GetSilentPeers(), codec.ParseNodeID),
			Faults:         wire.ParseList(v, m.GetFaults(), parseFaultyRanges),
			WritableRanges: wire.ConvertInts[meta.RangeID](m.GetWritableRanges()),
		},
		IsReceived: true,
	}
}

// HasMovableLoad reports whether the node lists a lease or a replica that placement.BalanceLoad may move.
func (h *PlacementHints) HasMovableLoad() bool {
	return len(h.HotRanges)+len(h.Reads.Highest)+len(h.Bytes.Highest) > 0
}

func convertUsage(usage meta.Usage) *controlv1.PlacementHints_Usage {
	return &controlv1.PlacementHints_Usage{
		Total: usage.Total,
		Highest: wire.ConvertList(usage.Highest, func(entry meta.RangeUsage) *controlv1.PlacementHints_RangeUsage {
			return &controlv1.PlacementHints_RangeUsage{RangeId: uint64(entry.RangeID), Amount: entry.Amount}
		}),
	}
}

func parseUsage(m *controlv1.PlacementHints_Usage) meta.Usage {
	return meta.Usage{
		Total: m.GetTotal(),
		Highest: wire.ConvertList(m.GetHighest(), func(entry *controlv1.PlacementHints_RangeUsage) meta.RangeUsage {
			return meta.RangeUsage{RangeID: meta.RangeID(entry.GetRangeId()), Amount: entry.GetAmount()}
		}),
	}
}

func convertFaultyRanges(faulty meta.FaultyRanges) *controlv1.PlacementHints_FaultyRanges {
	return &controlv1.PlacementHints_FaultyRanges{
		Voters:     wire.ConvertInts[uint32](faulty.Voters.ListNodes()),
		Fault:      uint32(faulty.Fault),
		RangeCount: uint32(faulty.RangeCount),
	}
}

func parseFaultyRanges(v *wire.Validator, m *controlv1.PlacementHints_FaultyRanges) meta.FaultyRanges {
	return meta.FaultyRanges{
		Voters:     meta.NewVoterSet(wire.ParseList(v, m.GetVoters(), codec.ParseNodeID)),
		Fault:      wire.ParseEnum(v, m.GetFault(), meta.RangeFaultCount-1),
		RangeCount: int(m.GetRangeCount()),
	}
}
