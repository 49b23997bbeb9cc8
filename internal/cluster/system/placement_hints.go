package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// placementHints are the part of a node's meta.NodeLoad that only the leader needs, so they are not logged.
type placementHints struct {
	hotRanges               []meta.RangeLoad
	reads, bytes            meta.Usage
	isBelowPlacementReserve bool
	keptReplicaCount        int
	awaitedNodes            []meta.NodeID
	degradation             *peerhealth.Degradation
	health                  meta.HealthReport
	// isReceived is false until the leader has had a heartbeat of the node.
	isReceived bool
}

func newPlacementHints(load meta.NodeLoad, degradation *peerhealth.Degradation) placementHints {
	return placementHints{
		hotRanges: slices.Clone(load.HotRanges), awaitedNodes: load.AwaitedNodes, isBelowPlacementReserve: load.IsBelowPlacementReserve,
		keptReplicaCount: load.KeptReplicaCount, degradation: degradation, health: load.Health, reads: load.Reads, bytes: load.Bytes,
	}
}

func (h *placementHints) addToLoad(load *meta.NodeLoad) {
	load.AwaitedNodes, load.Health, load.KeptReplicaCount = h.awaitedNodes, h.health, h.keptReplicaCount
	load.Reads, load.Bytes = h.reads, h.bytes
	load.HotRanges, load.IsBelowPlacementReserve, load.IsDegraded = h.hotRanges, h.isBelowPlacementReserve, h.degradation != nil
}

func (h *placementHints) toProto() *controlv1.PlacementHints {
	return &controlv1.PlacementHints{
		HotRanges: wire.ConvertList(h.hotRanges, func(load meta.RangeLoad) *controlv1.PlacementHints_RangeLoad {
			return &controlv1.PlacementHints_RangeLoad{RangeId: uint64(load.RangeID), RequestsPerSecond: load.RequestsPerSecond}
		}),
		Reads:                   convertUsage(h.reads),
		Bytes:                   convertUsage(h.bytes),
		IsBelowPlacementReserve: h.isBelowPlacementReserve,
		KeptReplicaCount:        uint32(h.keptReplicaCount),
		AwaitedNodes:            wire.ConvertInts[uint32](h.awaitedNodes),
		Degradation:             h.degradation.ToProto(),
		SilentPeers:             wire.ConvertInts[uint32](h.health.SilentPeers),
		Faults:                  wire.ConvertList(h.health.Faults, convertFaultyRanges),
		WritableRanges:          wire.ConvertInts[uint64](h.health.WritableRanges),
	}
}

func parsePlacementHints(v *wire.Validator, m *controlv1.PlacementHints) placementHints {
	return placementHints{
		hotRanges: wire.ConvertList(m.GetHotRanges(), func(load *controlv1.PlacementHints_RangeLoad) meta.RangeLoad {
			return meta.RangeLoad{RangeID: meta.RangeID(load.GetRangeId()), RequestsPerSecond: load.GetRequestsPerSecond()}
		}),
		reads:                   parseUsage(m.GetReads()),
		bytes:                   parseUsage(m.GetBytes()),
		isBelowPlacementReserve: m.GetIsBelowPlacementReserve(),
		keptReplicaCount:        int(m.GetKeptReplicaCount()),
		awaitedNodes:            wire.ParseList(v, m.GetAwaitedNodes(), parseNodeID),
		degradation:             peerhealth.ParseDegradation(v, m.GetDegradation()),
		health: meta.HealthReport{
			SilentPeers:    wire.ParseList(v, m.GetSilentPeers(), parseNodeID),
			Faults:         wire.ParseList(v, m.GetFaults(), parseFaultyRanges),
			WritableRanges: wire.ConvertInts[meta.RangeID](m.GetWritableRanges()),
		},
		isReceived: true,
	}
}

// hasMovableLoad reports whether the node lists a lease or a replica that placement.BalanceLoad may move.
func (h *placementHints) hasMovableLoad() bool {
	return len(h.hotRanges)+len(h.reads.Highest)+len(h.bytes.Highest) > 0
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
		Voters:     meta.NewVoterSet(wire.ParseList(v, m.GetVoters(), parseNodeID)),
		Fault:      wire.ParseEnum(v, m.GetFault(), meta.RangeFaultCount-1),
		RangeCount: int(m.GetRangeCount()),
	}
}
