package state

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
)

// This file decodes the entries of versions before 6. Each is a concatenation of commands: a kind, then positional fields.

type commandKind uint8

const (
	kindHeartbeat commandKind = iota
	kindEndEpoch
	kindMarkDead
	kindRemoveNode
	kindUpdateDirectory
	kindJoin
	kindSetMembership
	kindSetPreference
	kindLegacySetHold
	kindReversibleRevocation
	kindFirstHeartbeat
	kindRevocation
	kindDecommission
	kindLostNode
	kindKeepOldDisk
	kindRegionJoin
	kindRestartGap
	kindLegacyRaiseBound
	kindLegacyLowerBound
)

func isReleasedEntry(entry []byte) bool {
	return len(entry) > 0 && commandKind(entry[0]) <= kindLegacyLowerBound
}

func decodeReleasedEntry(entry []byte) (commands []loggedCommand, _ error) {
	for decoder := wire.NewDecoder(entry); decoder.HasMore(); {
		if commands = append(commands, decodeReleasedCommand(decoder)); decoder.Err() != nil {
			return nil, decoder.Err()
		}
	}
	return commands, nil
}

func decodeReleasedCommand(decoder *wire.Decoder) loggedCommand {
	switch codec.DecodeEnum(decoder, kindLegacyLowerBound) {
	case kindLegacyRaiseBound:
		return CollectionCommand{collection.DecodeLegacyRaiseBound(decoder)}
	case kindLegacyLowerBound:
		return CollectionCommand{collection.DecodeLegacyLowerBound(decoder)}
	case kindRestartGap:
		return restartGapCommand{}
	case kindHeartbeat:
		return decodeHeartbeatFields(decoder)
	case kindFirstHeartbeat:
		return decodeFirstHeartbeat(decoder)
	case kindEndEpoch:
		return EndEpochCommand{codec.DecodeNodeID(decoder), wire.ReadInt[meta.Epoch](decoder), wire.ReadInt[meta.DiskCounter](decoder)}
	case kindMarkDead:
		return MarkDeadCommand{codec.DecodeNodeID(decoder)}
	case kindRemoveNode:
		return RemoveNodeCommand{codec.DecodeNodeID(decoder)}
	case kindUpdateDirectory:
		return UpdateDirectoryCommand{codec.DecodeList(decoder, meta.DecodeRangeInfo), decoder.ReadBool()}
	case kindJoin:
		return joinCommand{decodeJoinRequest(decoder)}
	case kindRegionJoin:
		return RegionJoinCommand{decodeJoinRequest(decoder)}
	case kindSetMembership:
		return SetMembershipCommand{codec.DecodeNodeID(decoder), codec.DecodeEnum(decoder, meta.MembershipDecommissioning)}
	case kindDecommission:
		return DecommissionCommand{codec.DecodeNodeID(decoder)}
	case kindKeepOldDisk:
		return keepOldDiskCommand{codec.DecodeNodeID(decoder), wire.ReadInt[meta.DiskCounter](decoder), wire.ReadInt[meta.DiskCounter](decoder)}
	case kindLostNode:
		return LostNodeCommand{codec.DecodeNodeID(decoder), decoder.ReadBool()}
	case kindReversibleRevocation:
		return reversibleRevocationCommand{codec.DecodeNodeID(decoder), wire.ReadInt[meta.DiskCounter](decoder)}
	case kindRevocation:
		return RevocationCommand{codec.DecodeNodeID(decoder), wire.ReadInt[meta.DiskCounter](decoder)}
	case kindSetPreference:
		return SetPreferenceCommand{decodePreference(decoder)}
	default:
		return CollectionCommand{collection.DecodeLegacySetHold(decoder)}
	}
}

func decodeHeartbeatFields(decoder *wire.Decoder) HeartbeatCommand {
	c := HeartbeatCommand{
		NodeID:      codec.DecodeNodeID(decoder),
		Heartbeat:   decodeLivenessHeartbeat(decoder),
		HeldEpoch:   wire.ReadInt[meta.Epoch](decoder),
		Address:     decoder.ReadString(),
		HTTPAddress: decoder.ReadString(),
		IsDraining:  decoder.ReadBool(),
		Report: NodeReport{
			Load: meta.NodeLoad{
				ReplicaCount:      wire.ReadInt[int](decoder),
				LeaseCount:        wire.ReadInt[int](decoder),
				RequestsPerSecond: wire.ReadInt[uint32](decoder),
				IsDiskLow:         decoder.ReadBool(),
			},
		},
	}
	decoder.ReadBool() // This flag has no effect since version 6.
	return c
}

func decodeFirstHeartbeat(decoder *wire.Decoder) HeartbeatCommand {
	c := decodeHeartbeatFields(decoder)
	c.FirstEpoch = wire.ReadInt[meta.Epoch](decoder)
	return c
}

func decodeLivenessHeartbeat(decoder *wire.Decoder) liveness.Heartbeat {
	return liveness.Heartbeat{
		Incarnation: wire.ReadInt[liveness.Incarnation](decoder),
		BootCounter: wire.ReadInt[meta.DiskCounter](decoder),
		Counter:     wire.ReadInt[meta.DiskCounter](decoder),
		Expiration:  wire.ReadInt[hlc.Timestamp](decoder),
	}
}
