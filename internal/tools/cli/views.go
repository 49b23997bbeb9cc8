package cli

import (
	"errors"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/admin"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The types in this file are the output of --json. Where the HTTP API has the same data, they have its shape.

type readView struct {
	ReadTimestamp int64          `json:"read_timestamp,string"`
	Items         []itemView     `json:"items"`
	ServedBy      []servedByView `json:"served_by"`
	Cursor        string         `json:"cursor,omitempty"`
}

type itemView struct {
	Key       string `json:"key"`
	Value     string `json:"value"`
	Timestamp int64  `json:"timestamp,string"`
}

func newItemView(item *tidemarkv1.Item, encoding byteEncoding) (itemView, error) {
	key, keyErr := encoding.formatJSON(item.GetKey())
	value, valueErr := encoding.formatJSON(item.GetValue())
	return itemView{Key: key, Value: value, Timestamp: item.GetTimestamp()}, errors.Join(keyErr, valueErr)
}

type servedByView struct {
	RangeID meta.RangeID `json:"range_id"`
	NodeID  meta.NodeID  `json:"node_id"`
	Region  string       `json:"region"`
	Role    string       `json:"role"`
}

func newServedByView(replica *tidemarkv1.ServedBy) servedByView {
	return servedByView{
		RangeID: meta.RangeID(replica.GetRangeId()), NodeID: meta.NodeID(replica.GetNodeId()),
		Region: replica.GetRegion(), Role: replica.GetRole(),
	}
}

type commitView struct {
	Timestamp int64 `json:"timestamp,string"`
}

type rangeView = admin.RangeJSON

func newRangeView(encoded *tidemarkv1.Range, output outputFlags) (rangeView, error) {
	view := admin.NewRangeJSON(encoded)
	var startErr, endErr error
	view.Start, startErr = output.formatKey(encoded.GetStart())
	view.End, endErr = output.formatKey(encoded.GetEnd())
	return view, errors.Join(startErr, endErr)
}

type nodeView struct {
	ID             meta.NodeID `json:"id"`
	Region         string      `json:"region"`
	Address        string      `json:"address"`
	HTTPAddress    string      `json:"http_address"`
	Membership     string      `json:"membership"`
	IsLive         bool        `json:"is_live"`
	Epoch          meta.Epoch  `json:"epoch"`
	IsSystemMember bool        `json:"is_system_member"`
}

func newNodeView(node *tidemarkv1.Node) nodeView {
	return nodeView{
		ID: meta.NodeID(node.GetId()), Region: node.GetRegion(), Address: node.GetAddress(), HTTPAddress: node.GetHttpAddress(),
		Membership: strings.ToLower(strings.TrimPrefix(node.GetMembership().String(), "MEMBERSHIP_")),
		IsLive:     node.GetIsLive(), Epoch: meta.Epoch(node.GetEpoch()), IsSystemMember: node.GetIsSystemMember(),
	}
}
