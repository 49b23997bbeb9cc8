package recovery

import (
	"bytes"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// protoMarker precedes each message. The gob streams of versions before 6 start with a nonzero length.
const protoMarker = 0

// Encode returns the encoding of a report, a plan or an outcome.
func Encode[T Report | NodePlan | Outcome](value *T) []byte {
	var message wire.ProtoMessage
	switch value := any(value).(type) {
	case *Report:
		message = value.toProto()
	case *NodePlan:
		message = value.toProto()
	case *Outcome:
		message = value.toProto()
	}
	return wire.AppendProto([]byte{protoMarker}, message)
}

// Decode is the inverse of Encode. It also reads a plan or an outcome that a version before 6 has stored.
func Decode[T Report | NodePlan | Outcome](encoded []byte) (*T, error) {
	value, err := decodeAs((*T)(nil), encoded)
	if err != nil {
		return nil, fmt.Errorf("decode %d bytes as a %T: %w", len(encoded), (*T)(nil), err)
	}
	typed, _ := value.(*T)
	return typed, nil
}

// decodeAs returns a value with the type of prototype.
func decodeAs(prototype any, encoded []byte) (any, error) {
	message, isProto := bytes.CutPrefix(encoded, []byte{protoMarker})
	if !isProto {
		return decodeReleasedRecord(prototype, encoded)
	}
	switch prototype.(type) {
	case *Report:
		return wire.DecodeProto(message, parseReport)
	case *NodePlan:
		return wire.DecodeProto(message, func(v *wire.Validator, m *controlv1.RecoveryPlan) *NodePlan {
			v.RequireKnownFields(message, m) // A plan must not be applied in part.
			return parseNodePlan(v, m)
		})
	default:
		return wire.DecodeProto(message, parseOutcome)
	}
}

func (r *Report) toProto() *controlv1.RecoveryReport {
	return &controlv1.RecoveryReport{
		ClusterId:           r.ClusterID,
		Generation:          uint32(r.Generation),
		NodeId:              uint32(r.NodeID),
		Self:                r.Self.ToProto(),
		IsSuspended:         r.IsSuspended,
		IsCopy:              r.IsCopy,
		AcknowledgedCounter: uint64(r.AcknowledgedCounter),
		IsDiskFull:          r.IsDiskFull,
		PeerAddresses: wire.ConvertMap(r.PeerAddresses, func(nodeID meta.NodeID, address string) *controlv1.RecoveryReport_PeerAddress {
			return &controlv1.RecoveryReport_PeerAddress{NodeId: uint32(nodeID), Address: address}
		}),
		StagedGeneration: uint32(r.StagedGeneration),
		StagedClusterId:  r.StagedClusterID,
		MaxExpiration:    int64(r.MaxExpiration),
		HasClusterTime:   r.HasClusterTime,
		WallTime:         int64(r.WallTime),
		FlagSettings:     r.FlagSettings.ToProto(),
		View:             r.View.ToProto(),
		Store:            convertStoreInventory(&r.Store),
		Member:           r.Member.ToProto(),
		Outcome:          r.Outcome.toProto(),
	}
}

func parseReport(v *wire.Validator, m *controlv1.RecoveryReport) *Report {
	return &Report{
		Identity: Identity{
			ClusterID:  m.GetClusterId(),
			Generation: meta.ClusterGeneration(m.GetGeneration()),
			NodeID:     meta.NodeID(m.GetNodeId()),
			Self:       system.ParseJoinRequest(v, m.GetSelf()),
		},
		IsSuspended:         m.GetIsSuspended(),
		IsCopy:              m.GetIsCopy(),
		AcknowledgedCounter: meta.DiskCounter(m.GetAcknowledgedCounter()),
		IsDiskFull:          m.GetIsDiskFull(),
		PeerAddresses: wire.ParseMap(m.GetPeerAddresses(), func(peer *controlv1.RecoveryReport_PeerAddress) (meta.NodeID, string) {
			return meta.NodeID(peer.GetNodeId()), peer.GetAddress()
		}),
		StagedGeneration: meta.ClusterGeneration(m.GetStagedGeneration()),
		StagedClusterID:  m.GetStagedClusterId(),
		MaxExpiration:    hlc.Timestamp(m.GetMaxExpiration()),
		HasClusterTime:   m.GetHasClusterTime(),
		WallTime:         hlc.Timestamp(m.GetWallTime()),
		FlagSettings:     settings.ParseValues(m.GetFlagSettings()),
		View:             system.ParseView(v, m.GetView()),
		Store:            parseStoreInventory(v, m.GetStore()),
		Member:           system.ParseInventory(v, m.GetMember()),
		Outcome:          parseOutcome(v, m.GetOutcome()),
	}
}

func (p *NodePlan) toProto() *controlv1.RecoveryPlan {
	return &controlv1.RecoveryPlan{
		Generation:   uint32(p.Generation),
		NewClusterId: p.NewClusterID,
		NodeId:       uint32(p.NodeID),
		View:         p.View.ToProto(),
		Store:        convertStoreRebuild(&p.Store),
		System:       p.System.ToProto(),
		Outcome:      p.Outcome.toProto(),
	}
}

func parseNodePlan(v *wire.Validator, m *controlv1.RecoveryPlan) *NodePlan {
	return &NodePlan{
		Generation:   meta.ClusterGeneration(m.GetGeneration()),
		NewClusterID: m.GetNewClusterId(),
		NodeID:       meta.NodeID(m.GetNodeId()),
		View:         system.ParseView(v, m.GetView()),
		Store:        parseStoreRebuild(v, m.GetStore()),
		System:       system.ParseRebuild(v, m.GetSystem()),
		Outcome:      parseOutcome(v, m.GetOutcome()),
	}
}
