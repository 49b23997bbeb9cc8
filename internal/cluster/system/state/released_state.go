package state

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
)

// decodeReleasedCore consumes a core of a version before 6. It starts with AppliedIndex, which is never zero.
// In version 5, which added the collection bound, one zero precedes that.
func decodeReleasedCore(decoder *wire.Decoder) *State {
	s := newState()
	s.AppliedIndex = wire.ReadInt[uint64](decoder)
	isVersion5 := s.AppliedIndex == 0
	if isVersion5 {
		s.AppliedIndex = wire.ReadInt[uint64](decoder)
	}
	s.AppliedTerm = wire.ReadInt[uint64](decoder)
	s.clusterID = decoder.ReadString()
	s.ViewVersion = wire.ReadInt[system.ViewVersion](decoder)
	s.NextRangeID = wire.ReadInt[meta.RangeID](decoder)
	s.setNodes(codec.DecodeList(decoder, decodeNodeState))
	s.Preferences = codec.DecodeList(decoder, decodePreference)
	s.Collection = collection.DecodeLegacyState(decoder, isVersion5, len(s.Nodes))
	return s
}

func decodeNodeState(decoder *wire.Decoder) *Node {
	identity := decodeJoinRequest(decoder)
	membership, revocation, startsRegion := codec.DecodeMembership(decoder)
	return &Node{
		Identity:     identity,
		Membership:   membership,
		Revocation:   RevocationState(revocation),
		startsRegion: startsRegion,
		Liveness:     decodeLivenessRecord(decoder),
		IsDead:       decoder.ReadBool(),
		ReturnEpoch:  wire.ReadInt[meta.Epoch](decoder),
		MemberID:     wire.ReadInt[MemberID](decoder),
		role:         codec.DecodeEnum(decoder, RoleOutgoing),
		version:      wire.ReadInt[system.ViewVersion](decoder),
	}
}

func decodePreference(decoder *wire.Decoder) placement.LeasePreference {
	return placement.LeasePreference{Prefix: bytes.Clone(decoder.ReadBytes()), Region: meta.Region(decoder.ReadString())}
}

func decodeLivenessRecord(decoder *wire.Decoder) liveness.Record {
	return liveness.Record{
		Epoch:           wire.ReadInt[meta.Epoch](decoder),
		IsLive:          decoder.ReadBool(),
		Expiration:      wire.ReadInt[hlc.Timestamp](decoder),
		EndedExpiration: wire.ReadInt[hlc.Timestamp](decoder),
		Incarnation:     wire.ReadInt[liveness.Incarnation](decoder),
		Counter:         wire.ReadInt[meta.DiskCounter](decoder),
	}
}

func decodeJoinRequest(decoder *wire.Decoder) system.JoinRequest {
	return system.JoinRequest{
		StoreID:     decodeRandomID(decoder),
		Region:      meta.Region(decoder.ReadString()),
		Address:     decoder.ReadString(),
		HTTPAddress: decoder.ReadString(),
	}
}

func decodeRandomID(decoder *wire.Decoder) (id [16]byte) {
	copy(id[:], decoder.ReadFixed(len(id)))
	return id
}
