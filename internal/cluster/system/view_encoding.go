package system

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// Encode returns the view's encoding, for a disk or a joining node.
func (v *View) Encode() []byte { return wire.AppendProto(nil, v.ToProto()) }

// DecodeView is the inverse of View.Encode.
func DecodeView(encoded []byte) (view *View, err error) {
	if isReleasedView(encoded) {
		view, err = decodeReleasedView(encoded)
	} else {
		view, err = wire.DecodeProto(encoded, ParseView)
	}
	if err == nil && view.Version == 0 {
		err = wire.ErrMalformed
	}
	if err != nil {
		return nil, fmt.Errorf("decode %d bytes of node records: %w", len(encoded), err)
	}
	return view, nil
}

// ToProto returns the message for v, or nil if v is nil.
func (v *View) ToProto() *controlv1.ViewUpdate {
	if v == nil {
		return nil
	}
	m := v.GetFullUpdate().ToProto()
	m.ObservedRestarts = apiconvert.EncodeRestarts(v.ObservedRestarts)
	return m
}

// ParseView is the inverse of View.ToProto.
func ParseView(v *wire.Validator, m *controlv1.ViewUpdate) *View {
	if m == nil {
		return nil
	}
	update := ParseViewUpdate(v, m)
	v.Require(update.BaseVersion == 0 && areConsecutive(update.Nodes))
	return &View{
		Version: update.Version, Nodes: update.Nodes, HistoryHold: update.HistoryHold, Settings: update.Settings, Restarts: update.Restarts,
		ObservedRestarts: apiconvert.DecodeRestarts(m.GetObservedRestarts()),
	}
}

// areConsecutive reports whether records has the IDs 1 to len(records), in that order.
func areConsecutive(records []meta.NodeRecord) bool {
	for i := range records {
		if int(records[i].ID) != i+1 {
			return false
		}
	}
	return true
}

// ToProto returns the message for u.
func (u ViewUpdate) ToProto() *controlv1.ViewUpdate {
	m := &controlv1.ViewUpdate{
		BaseVersion: uint64(u.BaseVersion),
		Version:     uint64(u.Version),
		Nodes:       wire.ConvertList(u.Nodes, convertNodeRecord),
		Settings:    u.Settings.ToProto(),
		Restarts:    apiconvert.EncodeRestarts(u.Restarts),
	}
	if u.HistoryHold != hlc.MaxTimestamp {
		m.HistoryHold = new(int64(u.HistoryHold))
	}
	return m
}

// ParseViewUpdate is the inverse of ViewUpdate.ToProto.
func ParseViewUpdate(v *wire.Validator, m *controlv1.ViewUpdate) ViewUpdate {
	update := ViewUpdate{
		BaseVersion: ViewVersion(m.GetBaseVersion()),
		Version:     ViewVersion(m.GetVersion()),
		Nodes:       wire.ParseList(v, m.GetNodes(), parseNodeRecord),
		HistoryHold: hlc.MaxTimestamp,
		Settings:    settings.ParseValues(m.GetSettings()),
		Restarts:    apiconvert.DecodeRestarts(m.GetRestarts()),
	}
	if m != nil && m.HistoryHold != nil {
		update.HistoryHold = hlc.Timestamp(m.GetHistoryHold())
	}
	return update
}

func convertNodeRecord(record meta.NodeRecord) *controlv1.NodeRecord {
	return &controlv1.NodeRecord{
		Id:              uint32(record.ID),
		Region:          string(record.Region),
		Address:         record.Address,
		HttpAddress:     record.HTTPAddress,
		Membership:      uint32(record.Membership),
		Epoch:           uint64(record.Epoch),
		IsLive:          record.IsLive,
		EndedExpiration: int64(record.EndedExpiration),
		IsSystemMember:  record.IsSystemMember,
		IsRevoked:       record.IsRevoked,
		StartsRegion:    record.StartsRegion,
		IsReadOnly:      record.IsReadOnly,
		Zone:            record.Zone,
	}
}

func parseNodeRecord(v *wire.Validator, m *controlv1.NodeRecord) meta.NodeRecord {
	return meta.NodeRecord{
		ID:              codec.ParseNodeID(v, m.GetId()),
		Region:          meta.Region(m.GetRegion()),
		Address:         m.GetAddress(),
		HTTPAddress:     m.GetHttpAddress(),
		Membership:      wire.ParseEnum(v, m.GetMembership(), meta.MembershipRemoved),
		Epoch:           meta.Epoch(m.GetEpoch()),
		IsLive:          m.GetIsLive(),
		EndedExpiration: hlc.Timestamp(m.GetEndedExpiration()),
		IsSystemMember:  m.GetIsSystemMember(),
		IsRevoked:       m.GetIsRevoked(),
		StartsRegion:    m.GetStartsRegion(),
		IsReadOnly:      m.GetIsReadOnly(),
		Zone:            m.GetZone(),
	}
}
