package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// ToProto returns the message for i.
func (i *Inventory) ToProto() *controlv1.SystemInventory {
	return &controlv1.SystemInventory{
		AppliedIndex:      uint64(i.AppliedIndex),
		View:              i.View.ToProto(),
		HighestExpiration: int64(i.HighestExpiration),
		NextRangeId:       uint64(i.NextRangeID),
		EncodedCore:       i.EncodedCore,
		Holds:             wire.ConvertList(i.Holds, collection.Hold.ToProto),
	}
}

// ParseInventory is the inverse of Inventory.ToProto.
func ParseInventory(v *wire.Validator, m *controlv1.SystemInventory) Inventory {
	return Inventory{
		AppliedIndex:      meta.LogIndex(m.GetAppliedIndex()),
		View:              ParseView(v, m.GetView()),
		HighestExpiration: hlc.Timestamp(m.GetHighestExpiration()),
		NextRangeID:       meta.RangeID(m.GetNextRangeId()),
		EncodedCore:       m.GetEncodedCore(),
		Holds:             wire.ConvertList(m.GetHolds(), collection.ParseHold),
	}
}

// ToProto returns the message for r, or nil if r is nil.
func (r *Rebuild) ToProto() *controlv1.SystemRebuild {
	if r == nil {
		return nil
	}
	return &controlv1.SystemRebuild{
		ClusterId: r.ClusterID,
		View:      r.View.ToProto(),
		Stores: wire.ConvertMap(r.StoreIDs, func(nodeID meta.NodeID, storeID StoreID) *controlv1.SystemRebuild_Store {
			return &controlv1.SystemRebuild_Store{NodeId: uint32(nodeID), StoreId: storeID.ToProto()}
		}),
		Ranges:       wire.EncodeSequence(r.Ranges, meta.RangeInfo.AppendTo),
		NextRangeId:  uint64(r.NextRangeID),
		EncodedCore:  r.EncodedCore,
		Holds:        wire.ConvertList(r.Holds, collection.Hold.ToProto),
		MaxThreshold: int64(r.MaxThreshold),
		StepFrom:     int64(r.TimeStep.From),
		StepTo:       int64(r.TimeStep.To),
		LastExpiry:   int64(r.TimeStep.LastExpiry),
		FlagSettings: wire.ConvertMap(r.FlagSettings, func(nodeID meta.NodeID, values settings.Values) *controlv1.SystemRebuild_FlagSettings {
			return &controlv1.SystemRebuild_FlagSettings{NodeId: uint32(nodeID), Values: values.ToProto()}
		}),
	}
}

// ParseRebuild is the inverse of Rebuild.ToProto.
func ParseRebuild(v *wire.Validator, m *controlv1.SystemRebuild) *Rebuild {
	if m == nil {
		return nil
	}
	return &Rebuild{
		ClusterID: m.GetClusterId(),
		View:      ParseView(v, m.GetView()),
		StoreIDs: wire.ParseMap(m.GetStores(), func(entry *controlv1.SystemRebuild_Store) (meta.NodeID, StoreID) {
			return meta.NodeID(entry.GetNodeId()), ParseStoreID(v, entry.GetStoreId())
		}),
		Ranges:       wire.ParseSequence(v, m.GetRanges(), meta.DecodeRangeInfo),
		NextRangeID:  meta.RangeID(m.GetNextRangeId()),
		EncodedCore:  m.GetEncodedCore(),
		Holds:        wire.ConvertList(m.GetHolds(), collection.ParseHold),
		MaxThreshold: hlc.Timestamp(m.GetMaxThreshold()),
		TimeStep: collection.RecoveryStep{
			From: hlc.Timestamp(m.GetStepFrom()), To: hlc.Timestamp(m.GetStepTo()), LastExpiry: hlc.Timestamp(m.GetLastExpiry()),
		},
		FlagSettings: wire.ParseMap(m.GetFlagSettings(), func(entry *controlv1.SystemRebuild_FlagSettings) (meta.NodeID, settings.Values) {
			return meta.NodeID(entry.GetNodeId()), settings.ParseValues(entry.GetValues())
		}),
	}
}
