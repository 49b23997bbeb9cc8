package system

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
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
	m := v.getFullUpdate().toProto()
	m.ObservedRestarts = apiconvert.EncodeRestarts(v.ObservedRestarts)
	return m
}

// ParseView is the inverse of View.ToProto.
func ParseView(v *wire.Validator, m *controlv1.ViewUpdate) *View {
	if m == nil {
		return nil
	}
	update := parseViewUpdate(v, m)
	v.Require(update.baseVersion == 0 && areConsecutive(update.nodes))
	return &View{
		Version: update.version, Nodes: update.nodes, HistoryHold: update.historyHold, Settings: update.settings, Restarts: update.restarts,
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

func (u viewUpdate) toProto() *controlv1.ViewUpdate {
	m := &controlv1.ViewUpdate{
		BaseVersion: uint64(u.baseVersion),
		Version:     uint64(u.version),
		Nodes:       wire.ConvertList(u.nodes, convertNodeRecord),
		Settings:    u.settings.ToProto(),
		Restarts:    apiconvert.EncodeRestarts(u.restarts),
	}
	if u.historyHold != hlc.MaxTimestamp {
		m.HistoryHold = new(int64(u.historyHold))
	}
	return m
}

func parseViewUpdate(v *wire.Validator, m *controlv1.ViewUpdate) viewUpdate {
	update := viewUpdate{
		baseVersion: ViewVersion(m.GetBaseVersion()),
		version:     ViewVersion(m.GetVersion()),
		nodes:       wire.ParseList(v, m.GetNodes(), parseNodeRecord),
		historyHold: hlc.MaxTimestamp,
		settings:    settings.ParseValues(m.GetSettings()),
		restarts:    apiconvert.DecodeRestarts(m.GetRestarts()),
	}
	if m != nil && m.HistoryHold != nil {
		update.historyHold = hlc.Timestamp(m.GetHistoryHold())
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
		ID:              parseNodeID(v, m.GetId()),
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
