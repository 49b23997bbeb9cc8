package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
)

// isReleasedView reports whether encoded was stored before version 6. No protobuf message starts with a zero byte.
func isReleasedView(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == 0 }

func decodeReleasedView(encoded []byte) (*View, error) {
	decoder := wire.NewDecoder(encoded[1:])
	view := &View{
		Version:     wire.ReadInt[ViewVersion](decoder),
		HistoryHold: hlc.MaxTimestamp - wire.ReadInt[hlc.Timestamp](decoder),
		Nodes:       codec.DecodeList(decoder, decodeReleasedNodeRecord),
	}
	if !areConsecutive(view.Nodes) {
		decoder.Fail()
	}
	return view, decoder.Finish()
}

func decodeReleasedNodeRecord(decoder *wire.Decoder) meta.NodeRecord {
	id, region, address, httpAddress := codec.DecodeNodeID(decoder), decoder.ReadString(), decoder.ReadString(), decoder.ReadString()
	membership, revocation, startsRegion := codec.DecodeMembership(decoder)
	return meta.NodeRecord{
		ID:              id,
		Region:          meta.Region(region),
		Address:         address,
		HTTPAddress:     httpAddress,
		Membership:      membership,
		IsRevoked:       revocation != 0,
		StartsRegion:    startsRegion,
		Epoch:           wire.ReadInt[meta.Epoch](decoder),
		IsLive:          decoder.ReadBool(),
		EndedExpiration: wire.ReadInt[hlc.Timestamp](decoder),
		IsSystemMember:  decoder.ReadBool(),
	}
}
